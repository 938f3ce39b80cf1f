# One command ends a blackout with a dead core

**Problem.** After a blackout every core must answer, since three disks may be old. If one is dead, the operator had to find a machine for a spare
([955](0955-a-spare-in-place-of-a-vouch.md)) before anything committed. A search over all quorums and choices of old disks showed that no rule resumes unaided and keeps that promise.

| option | verdict |
|---|---|
| Assume at most two old disks | Resumes unaided, and loses a command in a scripted run. It weakens a promise |
| Let the command run a spare inside itself | No new rule, but the cores must be able to dial the admin machine, and a second blackout needs it again |
| A signed statement of its own kind, with its own spreading and storing | A second fence beside that of spares |
| **A spare without an address** | Chosen |

**Why it is safe.** Until it has recovered, a spare's ledger is empty, not sure and not whole, and its promises count for nothing. So the other cores know its answer without asking.
All that matters is the fence: a core knows the spare's `Since`, and so counts nothing of the former machine, before it does without that ledger. The same field gives both.
Four whole disks must still answer. The change to agreement is one set, `Asked`, in the five places that wanted all cores.

**The command** issues such a spare's credentials, shows them to the running cores, and hands over the revocation that they carry. It cannot be taken back, so it first refuses
whatever would not help: a core that answers, a cluster that has a leader, too few whole logs, or another missing core that was not named. It then states how many old disks are still allowed for, and asks.
The declaration lasts until a real spare or a removal, so a second blackout needs no operator.

It needs format 7, since v0.5.0 would put the empty address in the list of cores.

**A wrong guess.** The command first read the format from the survey's summary, which only believes cores that vote. In a blackout none does, so it always refused.

**Tests.** `TestDeclaringDisksLostEndsABlackout`, `TestAMachineThatWasDeclaredLostUndoesNoCommit`, `TestOneCommandEndsABlackoutWithADeadCore` on processes, and the simulator's
`TestBlackoutsWithDisksDeclaredLost`, in which the former machines return sure of their disks and revocations play no part.
