# A trim that was called off came back from a stalled core

A tester held up what one core sent to the others. `trim` waited for the archive's writer, and `trim --cancel` said that it was called off. Then the link healed, and
the next run of the writer deleted the commands. After `archives release` they went at once.

**Cause.** `trim` has every core propose, and a core cannot take a proposal back. A late one is checked only against the lines of snapshots. The cancellation cleared the wish, and
nothing that was under way.

**Invariant.** Once a cancellation or a release has returned, no change that a core had sent before it is granted.

**Fix.** The rules of every format drop a proposal that 256 other changes have overtaken. So both calls first have 257 barriers decided, and only then end the wish.

| option | outcome |
|---|---|
| A count of cancellations in each trim | The plain design, but a new replicated rule, and so a format |
| Change the lines, so that a late trim is `Overtaken` | No change does only that. And every reader would get a new catalog |
| Have only one core propose | A call that times out there still leaves a proposal. The last release's `trim` calls all cores anyway |
| **Overtake it** | No new rule, and it also ends the proposals of cores that run the last release |

**Cost.** 17 rounds of agreement for each of the two commands, which is under 2 s at 100 ms. Any other change that has stalled for all of them fails, and says to try again.

**Left.** A request that has not reached its core by then is a new trim to that core.

**Test.** `TestATrimThatWasCalledOffDoesNotComeBackFromAStalledCore`. My first version stalled the core for as long as the tester had, and passed: in memory that core then catches up by
blocks, and drops its proposal. With half a second it failed 10 times of 10.
