# Four tests that failed on a busy machine

**Found by** a developer who ran all tests beside other work. Each failed once. All four causes were in the tests.

| test | how it showed | cause | fix |
| --- | --- | --- | --- |
| `TestACoveredCoreWithAnEmptyDiskRecoversFromTheWitnesses` | The emptied core was never ready | The leader ends a cover when a witness falls silent, as it should. If that came just before the test stopped the covered cores, three of five were gone with no cover | The cores run a policy that begins a cover as the tuned one does, and never ends it |
| `TestStatusShowsALagThoughTheCoresAreHeard` | The lag never went | The test's reader is not done with the last command that it took. If it took that over 2 s after the commit, the lag only grew | It commits and reads another command before each look |
| `TestADamagedBlockIsNotRepairedFromAnotherHistory` | Its folder could not be removed | The folder was removed before the cores were stopped, and a core writes vanished files again | The folder is made before the cluster |
| `TestDevReopensAndNodesRestart` | A submit to the stopped cluster reached another test's | `dev` gives up its ports when it stops | `loopback.Keep` holds them for the test. Three more tests that stop `dev` relied on their ports too |

**Shown by.** The first test's output was not kept, so its cause is the one found that gives that failure: with a witness held for 1.5 s, the old test failed 3 times of 3 and the new one never.
With 2.2 s before the last wait, the old second test fails and the new one passes. The third was found by reading. `TestAKeptBlockGoesOnlyToItsOwner` fails without the fourth fix.

**The same elsewhere.** `TestDevReopensAndNodesRestart` did not wait for the core that it started by hand. The cores of `internal/admin`'s tests came back on ephemeral ports of 127.0.0.1, and now have an address of their own.
The test of the operations guide read the fleet's status once, right after the start, and now waits for it.

**Cost.** A block of loopback ports holds 62 nodes, not 63.

**Wrong guess.** A stall of the whole process ends no cover. Nor did 233 plain runs on overloaded processors show the first failure.
