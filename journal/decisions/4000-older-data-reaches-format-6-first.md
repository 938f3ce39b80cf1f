# Older data reaches format 6 before it serves

**Problem.** v0.5.0 could run in format 5, beside programs of v0.4.0. Every feature had a branch for that, and eleven known
issues lived in those branches. Deleting them alone would leave a cluster in format 5 without their protection: a folder of
v0.4.0, and any restore of an old backup, starts in that format.

**Invariant.** Until its log has a block of format 6 or later, a core takes no command, answers no read index, and
proposes no motion but `finalize`. `Core.beforeFirstFormat` is the one test. Intake, reads and the steward ask it, and
status gives the reason. Changes of roles, which agreement proposes by itself, go on, since a commit may need them.

| option | why not |
|---|---|
| Refuse to open format 5, and have the operator finalize with v0.5.0 | An old backup would need an old program for good |
| Go straight to the latest format, as a new cluster does | A cluster of v0.5.0 that never finalized 6 could not be rolled back |
| Finalize 6 at once, with no look at the others | The first upgraded core of a v0.4.0 cluster would stop all other nodes, with no way back |
| Give the protocols a new name, so that v0.4.0 cannot connect | v0.5.0 has the same names, and must connect |
| **Finalize 6 once no running node is older** | Chosen. A roll that has skipped a release halts at its first core, which status explains |

The survey is the one that `finalize` makes. It cannot see a node that is down. Such a node later stops as too old, with its
data unharmed. Stored formats of writers and workers are left out, since only a motion could change them, and the core would
wait for good. `tidewater finalize --format 6 --yes` overrules the wait.

**Wrong guess.** The format in force seemed the right thing to test. But a read index takes its epoch by the rule of the
last block's format, and that block is still of format 5 just after the motion. So the test is of the last block, and a
barrier follows the motion. A core that is only behind, such as a refill, also starts before its first format. It takes a
read first, and then has nothing to propose.
