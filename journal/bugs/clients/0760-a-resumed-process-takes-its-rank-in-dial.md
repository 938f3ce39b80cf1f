# A resumed process takes its rank in Dial

**Found by** an independent tester of resuming: entry 567 left it open.

**How it showed.** A process resumed and hung. Its successor committed a command. The first woke: a new command with an old one's bytes got the old one's index, and the successor ended.

**Cause.** A process took its number, one above the table's, with its first new command. So the last to send was the successor, whichever had begun last.

**Fix.** `Dial` waits for a probe, whose answer now names its block. Every process up to that block's number, or the table's if that is higher, is a predecessor, and the client's own number is the next.
It ends as soon as a probe or a recall shows a higher one, before it takes any command for a predecessor's. A dead predecessor's late probe has a lower number, and ends nobody.
While disks are low no probe is ordered. `Dial` then reads the table's process by a recall, and the first probe that is ordered gives the rank.

**A wrong first try.** A fresh client id as the rank needs no new field, and works while disks are low. But it takes a place in the client table, so a resume could have its own id forgotten: `TestResumeAndForget` caught it.

**Cost.** `Dial` with `Resume` takes one commit's time, and waits for a majority. `Answer.block` is new; older cores leave it out. A client that dialed while disks were low cannot tell a successor from a predecessor
whose takeover is ordered late, and ends with `ErrConflict` for both. At older cores it did so too, which a tester of the fix showed with a plain crash. There it now ends only if a command was committed since its `Dial` as well.
So at those a successor is safe only from its first commit on, and not from a process that had already asked for a command's fate.

**What it broke, and is open.** A tester of the fix showed that a process which dialed on low disks, and wakes before its successor's first command, now outranks that one, which ends. No answer is wrong, so the old bug was worse.
Giving such a process the lowest rank would bring the old bug back where it is the successor. Ordering a few probes while disks are low, as with registrations, should work, and was not built.
Test: `TestAProcessThatDialedOnLowDisksDoesNotEndItsSuccessor`.

**Tests.** `TestAResumedProcessThatHasSentNothingIsShutOut`, with low disks at each step, and the others in internal/intake/successor_test.go.
