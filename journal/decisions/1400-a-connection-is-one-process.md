# A connection is one process

[1300](1300-await-counts-all.md) was tried on real programs: three cores, `tail`, the Python example, and workers on JSON.

| case | before | now |
| --- | --- | --- |
| A lone worker without an `instance`, as the released manual shows it | Never a yes | A yes |
| Two workers on `Read` that copy one `instance`, and one is stuck or dead | A false yes | `short` |
| A second worker and its receiver die within 1.5 s of its start | A false yes, 3 times of 4 | `short` |
| A restore, and an old copy of a receiver's folder | The depot was left out | `unknown` |
| `retire`, the remedy for `short`, beside a stuck worker that reads every 3 s | A false yes for 1.8 s | `behind` |
| The Python example applies two commands in a row | 420 ms to a yes, 32 times of 40 | It queues the report that it skipped |

## Workers without an instance

| option | verdict |
| --- | --- |
| No yes | True, but useless to programs that follow the released manual |
| Take them for one | A fast worker speaks for a slow one |
| Chain each `Read` to the page before | A new worker that begins at that index speaks for one that still applies the page |
| The lowest position of the last 5 s | True, since each must speak that often, but always 5 s late |
| That, but a word replaces the one before on its own connection | Built. Only a caller that dials for each call waits |

Entry 1300 dropped connections because they cannot count workers. They need not. The count comes from what one worker never does:
it does not get two pages that it waited for at once, nor report in turns on two connections that both have a stream open.
Two calls that are merely open prove nothing, since one can outlast a broken line. They hold up a yes only while they last,
as does a `Read` that does not go on from the last page.

Two workers without an `instance` that never show either sign are not counted, so the death of one is missed after 5 s.

## An old folder

A receiver cannot tell that its folder is an old copy. A file's inode or change time would show a copy, but not a disk's snapshot.
So the folder still gives names, and no longer says that they are all. The price is one `tidewater expect` for receivers that restart across a restore
and lack the awaited name. Those that run through it need none.

## Left as it is

A replacement that starts before the old worker ends is `short` until a `retire`. Letting a worker that ends cleanly lower the count would give a false yes
while one of two is stopped for an upgrade. Only a lasting name for each worker could tell the two apart.
