# Thin links and blind spots (D7, D11, F8, C29, C34)

**Found** by the simulator, and by the readings in [2150](../../measurements/2150-a-fifth-reading-of-the-changed-tests.md).

**D11 stays open.** With queues of 8 ms, 3 of seeds 1 to 40 break the bounds, with no takeover and a longest pause of 0.28 s. Traces of
two show overflows while the cursor's window first doubles, and when a core comes on time: it then pulls the rest, takes pushes and
sends its clients' backlog at once. Pulling only eight batches at a time then left 2 of 50, and the same worst pause, so that was
dropped. The marked test now searches 200 seeds, since a redraw could leave none of 40 slow.

**D7 stays open,** and no fix was tried. Its test now requires the failure (F8). In three runs a node ended over 4,000 commands
behind, where 800 pass.

**C29.** `TestCoresAgreeOnTheRealClockWithSeveralThreads` covers the cores. Relays, replicas and leases have no such test.

**C34.** Each of these defects was planted again.

| defect | fails |
| --- | --- |
| Either guard of `Tuner.pace` goes | `TestBlocksStayLongUntilTheStreamIsMeasuredAndWhileALinkHasAQueue`, which is new |
| The files are not listed | `TestSegmentsDeletedUnderARunningCoreComeBack` |
| Checkpoints are not stored | `TestCoresThatRestartApartWriteTheSameCheckpoints` |
| No checkpoint is asked for after a hole | `TestABlockThatNoCoreHasStopsNoRefill` |

A silent peer that counts as lacking a snapshot was not tried.

**A new one.** `TestNothingHoldsBackTheBacklogOfACoreThatCommitsWaitFor` ([2701](../../decisions/2701-a-core-that-commits-wait-for.md)) also passes if
a feed ignores `Serve.Urgent`. So did forms of it with 100 MB, and with a thin link. The reason was not traced.
