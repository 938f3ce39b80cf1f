# Commands that only a stranded core had were called trimmed

**Found by** an independent tester, by reading ([521](../clients/0521-a-stranded-core-serves-no-reader.md)). A core that cannot catch up had the last copy of some commands, and their readers got a `TrimmedError`.

**Cause.** That core refused all readers, and the others did not count its log, since both could say only where a log begins. This history has a hole.

**Fix.** The core serves what is in its log, once the others have confirmed its history, and refuses all else as before. Its offer to neighbors ends where its log does.
The others work out its run of indexes from its status (`paxos/stranded.go`). For those they tell a `Subscriber` to try its other nodes, and receivers to keep looking. A reader is told of the trim at the hole.

**Test.** `TestAReaderGetsTheCommandsThatOnlyAStrandedCoreHas`, which now also reads at a receiver, and on to the hole. `TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader` expects its refusal after the log, and no longer at index 1.

**Cost.** An optional field in gossip's status. A depot that is that far behind reads those commands before it leaps by a snapshot. If it cannot get them, because the core is of the release before or out of its reach, it waits and ends as stalled.

**What stays.** A stranded core that has been silent for 10 s does not count: every core that stays dead falls that far behind, and would hold up its readers for good. Receivers of the release before still say trimmed.

**Wrong guess.** The offer first ended right after the last block. On real processes a reader at a receiver then hung before a large last command: a lane is subscribed only if a block that starts in it is on offer.
Test: `TestAReaderGetsAllOfALogThatHasEndedAndThenHearsOfTheTrim`.
