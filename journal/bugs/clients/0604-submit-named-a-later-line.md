# `submit` named a later line than the first that failed

**Found by** an independent tester of clients.

**How it showed.** The disks became low under a fast pipe. `submit` named line 193,912, though nothing from line 192,140 on was committed. Whoever went on from the named line lost commands.

**Cause.** It printed the first three failures that arrived. The client refuses its unsent commands at once, and earlier ones when their answers come.

**Fix.** It names the three lowest lines, once every line has its answer.

**Test.** `TestSubmitNamesTheFirstLinesThatFailedInWhateverOrderItLearnsOfThem`.
