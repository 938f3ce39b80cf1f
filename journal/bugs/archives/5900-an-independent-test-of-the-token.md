# An independent test of the archive's token, client ids and workers without ids

A model that had written none of the code tested commit 4bea9df0 with the real programs, and with v0.5.0's. Each find has a control that passes.

| find | cause | now |
|---|---|---|
| A clone that lacked reported commands took over if `finalize` came first. The cores then deleted commands that the original lacked | The last report stopped counting at `finalize`, and the empty token passed every store | It counts until the first token |
| The same after a blackout in format 6 | Only an end in the cores' own branch was compared | An earlier branch is too. A report outlasts a blackout only if the commands before it do |
| The same after a restore | A restore takes the token back. In format 6 the clone has no end in the new epoch | Marked, and in the known issue |
| The only archive was refused for good, after old cores and their follower had outlived a restore | That follower deleted every token but its own, also the new history's | It stops once the store has a later epoch |
| A restore to before `finalize` got the lead 2^52 + 2^32, 17 minutes from that of format 7, and kept it for good | Its parent is the archive's newest history, which a restore in format 7 had begun. The model in the test always restored a history in its own format | It gets a fixed lead among those of format 6 |
| After a blackout, `await` called a JSON worker that gives no epoch `diverged`, after a restart or a retry | Its earlier position got the epoch of the last block that it was handed. v0.5.0 did so too, but today such a position counts for 5 s longer | It gets the epoch of its own last command |
| One worker without an id is `shared`, if a `Read` that it has given up arrives after later ones | Journal 5200 takes these calls for proof of two processes | Marked |
| A store that is read-only or has no inodes left stops trims of what it already has. v0.5.0 made them | No token can be stored. A folder that only lacks bytes still takes one | In the manual |

The remainders that entries 5100, 5102, 5103 and 5201 name, but do not prove to be necessary, each got a marked test: equal copies before `finalize`, a clone under a running
writer, a read index from just before a crash, a copy with only `witnessed` of an epoch, and a lease call from a fast clock.

## Options that were not taken

- **Delete only tokens of a lower rank.** One from a wrong clock would then stay, and let every later clone pass.
- **Look for a later epoch only beside a token of a higher rank.** A blackout gives the old history the higher one.
- **Lower the lead in `found`.** That was tried first, and broke the test that ids rise over all histories which the authority recalls. The wrong lead comes from `restore`, so it is mended there.
- **Ask for more proof before `shared`.** The late request equals the one page of a second process that then dies. That would trade a no, which says what to do, for a wrong yes.
- **Void the token's rank rule at a restore.** The restored log cannot know which copy was the newest. A restore from the archive could record its newest token, but one from a backup could not.

## What held

A follower and two single runs wrote one archive, in a folder and in SeaweedFS, from v0.5.0 through `finalize`. Over four runs, two of them after the fixes, they were
killed 291 times, and met 16 blackouts and 16 restores. None was refused, and each archive verified. Both releases verify an archive that v0.5.0 has expired.
140 repeats of lease attempts with seven forms of id got the right answer across `finalize`. A worker that restarted 14 times and retried 23 times got 25 yeses, none early.

## Wrong guess

That the token would add objects to the archive of an idle stream. In 100 s it gained one, as with v0.5.0.
