# Named sessions

## The problem

`Resume(id, seq)` had the application count its commits, and gave a refused command's number to the next command. After a crash, the client had
to guess from bytes which stored command stood under which number. Thirteen bugs came from that guess, each fix added state (probes, trails, notes in the log),
and the manual ended in a list of four cases that it could not decide. Two wrong answers were still open.

To help the guess, the replicated table held 8,192 indexes and digests for each client. With 1,500 busy clients it was 125 MB, at the head of every segment.

## What was built

The application owns the numbers, so a number is never given to another command behind its back: after a refusal the client refuses all.
The cores then need to tell only one thing, the last number, and to make sure that it stays true until the new process sends. That is the turn.

| question | options | chosen, and why |
| --- | --- | --- |
| What raises the turn? | Any opening; or only one that names the turn it replaces | The second. With the first, a resent opening, or a dead process's late one, shuts out the live process: the old bug again. The simulator finds that with the check taken out. It costs a second commit for each opening |
| What names the history? | The epoch; a count of restores; the session's id | The id. Readers' epochs change at every blackout, which must not stop a writer, and a count misses a format. Ids follow the clocks and never come again. An application that stored a client id has the very same number to give, so the upgrade is no special case |
| What does a restore do to a session? | Forget it; or keep it under a new id | Keep it. The application then learns how far the restored log goes. It opens only with the new id, also for a caller that stores none |
| What bounds sessions? | Evict the idle; or refuse new ones | Refuse, with a call that ends one. An evicted name cannot be told from a new one, and would send everything again |
| How does a call know that "early" is about its own attempt? | A probe ordered behind it; or a number of the call in the batch | The number, in the batch's head, which gets into no block. It saves a commit, and calls no longer hear of each other's failed attempts |
| How does a client learn that acknowledged commands are gone? | A probe; or say with each request what was acknowledged | The second: one comparison in the sequencer |
| Could `Resume` stay as a thin wrapper? | | No. Its manual promised to sort out refusals that were not stored. A wrapper would compile and give other answers |

## The cache

A cache alone is empty after a start, just when clients repeat most: a blackout right after a checkpoint would have answered every lost acknowledgment with *expired*.
Reading the last gigabyte at each start would fix that for 25 s of peak stream, and cost every start a second.
So a miss is looked up in the log instead, backwards from the client's last block, which the table has anyway for eviction. The window is then relative to the
client's own last command, however long ago that was, and a start reads nothing. It also replaced the code that restored the digests of format 1.

What is given up: a command that is trimmed and no longer cached is *expired*, where the old table still knew its index. The audit's rule for *expired* allows for that now.

## From format 4 to 5

A block that mixed both formats would need its old entries rewritten, with requests and notes moved ahead of their commands, and a core that had applied part of it could not
match the rest. So the slot with the first batch of format 5 first ends the open block, and an old batch in that slot or later is dropped. No old program can have applied that slot, so nobody was acknowledged.

The old rules looked smaller than they were. A note is in its block only if it changed a trail, so all seven fields of a trail must still be joined as before. Eviction went by the number
of remembered indexes, which luckily follows from the last number. The test hashes 16,000 blocks of random old batches, and its hash comes from the released sequencer.

## Figures

| | before | after |
| --- | --- | --- |
| Table for 1,500 busy clients | 125 MB | under 72 KB, with names |
| Most log under a retention of 100 MB, with those clients | 1.8 GB | 414 MB |
| `BenchmarkApply`, ns a command, six alternating runs on a busy machine | 264 to 310 | 267 to 315 |

## Wrong guesses

- That a caller without the turn should get no answer at all. But any reader knows a command's client and number, and a repeat under those must return its index. Only new numbers need the turn.
- That a core could do both steps of an opening for a JSON caller. A dead process's call that waited at a paused core then shut out the live one, in 5 of 6 tries. Trying only once did not help:
  the core cannot know how old a request is. So the caller makes both calls, `Prepare` and `Open`.
- That a block which cannot be read means *expired*. One damaged disk would then have broken the window, so a search waits for the repair.
- That `submit --session` could skip lines unseen. Run with another input, it would drop commands and exit 0. Sending the last 16 again compared nothing once they had expired, as after any restore.
  So the table has one more number for a session, a hash of all its commands.
