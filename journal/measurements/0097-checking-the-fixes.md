# Checking the fixes for wrong answers

The fixes to histories, submitting and trust were read against their list of faults, and the changed tests against their earlier forms.
[Copies that are put back](../decisions/0096-a-name-after-each-blackout.md) were the largest hole. These were the others.

| found | how | now |
| --- | --- | --- |
| Other bytes under the number of a trimmed command of format 1 got its index | A test required that index | *Expired*. Nothing can tell the bytes apart any more, and a true repeat gets an error that is allowed |
| A drafted disk that came back, after its core had met the founders with an empty one, was a stranger for ever | The simulator, in 1 seed of some hundreds | It stores that it is not whole, and then joins as an empty disk does |
| No test killed an application that stores its position | The dispatch example had moved to snapshots | `TestAnApplicationSeesEachCommandOnceAcrossItsCrashes` |
| The intake's fuzz test could not see an entry of seq 0 | Its helper dropped them all with the list of senders | The helper drops only that list |

For the draft, the simulator could have emptied such a disk, as status tells an operator to. But a disk that is rolled back must need no operator.
The order matters: were the charter stored first, a crash could leave a whole log of an epoch whose votes it lacks.

**A wrong guess:** that the audit could put copies back on cores of which only some had rebooted. The others know by their marks that their
copies are old, so too few logs are whole, and the cluster rightly waits for a restore.

`tidewater-renew/1` in ALPN only told a node that the dialer could renew its keys. Every program that can still connect can, so it is gone.
