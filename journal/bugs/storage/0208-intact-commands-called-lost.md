# Intact commands called lost (K117)

**Found by** an independent tester of disks. One core's oldest segment was cut short, and the others had trimmed its first block. Readers were told to go on at 136, although two cores served all from 71.

**Cause.** The core asked its peers about one block, and then announced the whole run that it lacked itself.

**Fix.** Each peer answers with the run that it lacks around that block, and only what lies in all runs is announced. The core also repairs its run from the first block that some peer has, which it never reached before.

The same mistake was made for a lost block without commands, which was said to take the next command with it. The error's `Next` is now that command.

**Tests.** `TestOnlyWhatAllCoresLackIsCalledLost` and `TestLostBlockWithoutCommandsCostsNone`.
