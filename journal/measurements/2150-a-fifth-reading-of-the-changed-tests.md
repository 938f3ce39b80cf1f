# A fifth reading of the changed tests

A model that wrote none of these tests read each change and the test at b155844f, and asked whether it is as strict as
before about today's promises. This goes on from [1450](1450-a-fourth-reading-of-the-changed-tests.md).
It is a model's reading, and no proof. It planted no defect, and ran only the archive's package, once, for its coverage.
Nothing that it says to put back has been put back or tried.

## Checks that changed up to v0.4.0

| row | check | verdict | why, or what to put back |
| --- | --- | --- | --- |
| C7 | A simulated disk stays bad after a failed scrub, or with a hole after its checkpoint | As strict | Its damage is real then, and no core has caught up until its disk is mended |
| C8 | Votes and blocks of former machines | **Weaker** in one part | The votes are counted rightly. But among old copies `answerable` hides every block of a former machine. Compare those with the first history |
| C9 | An old disk or former machine may stop | As strict | Each of the two errors needs its cause: a replacement, or a renamed last block. A former machine is to be shut out |
| C10 | An operator trims when a removal waits | **Weaker** | To wait for a last copy is right. But `evenOut` trims at any removal among uneven logs, which can hide a needless wait. Trim only if the leaving core does have a last copy |
| C11 | Timed scenes keep their draws | As strict, and thin | No bound moved, but three hold only for those draws. Run them on more seeds and with sessions, and mark what fails |
| C12 | The audit allows *expired* | As strict, for a narrower promise | A trim or the age must cover that very command |
| C13 | A reader may refuse a former machine | As strict | Only with "is revoked", which is true, and only while that machine runs |
| C14 | Commits in the archive's drill | **Weaker** | One core that does not vote waives the commit. Require it whenever a quorum of voting cores is outside the fault. The other runs have the same gap |
| C15 | The independent check's excuses | **Weaker**, by its record alone | Excuse a needless `EpochError` only without a proof, and only where [1504](../bugs/restores/1504-a-position-without-a-proof.md) shows no fix possible. The earlier start of random tuning breaks no promise |
| C17 | Two deleted tests of trims | **Weaker**, with their promises | `TestNoIndexIsCalledTrimmedWhileACoreKeepsIt` is back, marked, but lacks the keeper's restart and the receiver: add both. `TestRetentionWorksOnACoreThatHasNotCaughtUp` can return only with its promise |
| C18 | `TestDamageIsNeverSilent` | As strict, for a narrower promise | A start no longer reads old blocks. `Verify` must report the damage, and each read must be right or note a hole |
| C19 | Searches for a late seed | **Weaker** | Any lateness passes. Put back the four seeds of draw 200016 that had to be on time. Bound each search's worst wait and share of late seeds. The test of full lines is stricter |
| C20 | The largest commands | **Weaker** in one part | Feasible seeds of the first 30 must now be on time. Put back the limit of 6 late among them, and apply `longestWait` to the later seeds |
| C21 | Short queues | As strict, and thin | The same six seeds and bounds. Require all 40 at 15 ms, and mark seed 118 there |
| C22 | Changes of leader in three scenarios | **Weaker** | Nothing counts a duel there. Put back `leader_changes: 2`, and report the misses |
| C23 | Scenarios' targets | **Weaker** | Put back p99s of 75 and 95, and 1.03 copies in six files. As with C22, a missed target fails no run, and the 2 s is unchanged |
| C24 | Tests of patience | As strict, for another rule | Its ranges have both ends, and one case teaches with a single stall. No exact value is promised |
| C25 | 100 blocks a second on wide lines | Looser about no promise | Blocks may be 3 ms apart. But the wait for one, which 15d857a cut to 5 and 15 ms, went back to 20 in af21a12, whose message gives no reason |
| C26 | A slow stream's return to one connection | Looser about no promise | It gets 200 s, where 6 did. It must still return, and deliver all |
| C27 | A core leaves a dead parent | A gap | The deleted test passed without the rule. Stage the dead parent in a script of `paxos` |
| C28 | The untimed roll waits for readers | As strict | All deliveries are still compared. CI also runs the timed roll, whose load never waits |
| C29 | Virtual time | **Weaker** | These tests meet no starved processor, and no second thread under the race detector. Run some of each package on the real clock with several threads, judging answers only |
| C30 | 30 minutes for a package | As strict | No promise rests on it, and a hang still fails |
| C31 | A hung application | Looser about no promise | Only the advice's words differ. Cases at 19 and 21 s would hold the bound |
| C32 | Three tests of repair, now in `paxos` | **Weaker** in one part | Each rule has a test, and the old ones ran no whole cores either. But two had a real store. Put back a deleted segment with one block that no core has, and read the others after the repair |
| C33 | Patches, and the benefit of the doubt | As strict | `TestFillsThatVanishAreReportedOnce` follows the first. `TestOnlySlowAnswersOnIdleLinksAreNoiseAndNoneRaiseTheLimit` allows no such benefit at all |

**Not read:** C15's harness and its commit, which are not in this repository, so that verdict rests on entry 1440.
Of C32's 104 tests, only the six of C32 and C33 were read. C16 and C34 were no part of this reading.

## The archive and deploy/, since d2d31f6

| test | verdict | why, or what to put back |
| --- | --- | --- |
| `TestARestoredHistoryThatAWriterHasOnlyBegunDoesNotPassForEmpty` | **Weaker** in one part | It now kills the writer at every step, and wants a whole history. But no test of the package reaches the error "only begun", which `readableHistory` still has. Put back a case that wants it, or show that nothing can reach it |
| The archive's other tests, and its rigs | As strict | They only gained cases. The rig's `Admit` now tells what was claimed |
| `TestUpgradeAndGoBack` | Stricter than at d2d31f6, but **weaker** than at 322c81c | One kept folder now lacks acknowledged commands. But e1c8d06 took the load from the stop before the second upgrade. Put that back as a second case, which keeps every acknowledged command and allows an earlier index to undo from |
| `TestRecipesThatAreRunAgainDestroyNoLog`, `TestTheWayBackByRestoreKeepsTheRoster` | As strict | They follow the new recipe, whose restore does not use the kept folder. The answer of `verify` is a stand-in |
| The alerts' tests | Stricter | A second cluster's archive must not count, nor a short certificate before it is due |
| The guide's and the archive's recipes | As strict | Only `find -H`, as in the manual |

## Another model's reading of the changes since d2d31f6

These verdicts are given as it reported them, and were not checked again.

| check | verdict |
| --- | --- |
| C1, the seeds that were expected to fail | Strict again |
| C2, when the restore's scene kills a core | Strict again |
| C3, batches that never come | Stricter, but it exempts removed and stopped cores |
| C4, a move from an old list | Stricter for direct motions only |
| C5, chores' errors | Damage still excuses a failed reread |
| C6, a publisher's failed write | It accepts errors by kind, without proof of a fault |
| Three cores now skip `loseRegion`'s power cut | Narrower, but justified |
| One planted defect has a staged scene | Narrower, but justified |
| Simulated removals | They bypass the guard on shortening a retention |
