# One core cost all the fallback

**Found by** an independent tester of the operator's tools. One core was short of disk, or had `--retain-past-snapshot`. The others, which had room, deleted the commands between the two snapshots too. After a withdrawal no depot could start.

**Cause.** A retention took a fallback for broken once `ReleasedBefore` had passed it. That is how far *any* core may have deleted.

**Fix.** A retention goes by where its own log begins, and by the operators' trims (`State.FloorIn`). A core that is catching up tells the peer that judges for it where its log begins. Motions are judged as before.
The floor in a core's status is unchanged: the two differ only for a log that has the fallback, and that one's checkpoint passes by either.

**Cost.** The other cores use the disk that the docs tell to leave for this. A request between cores has a new field.

**Test.** `TestACoreKeepsTheFallbackThatAnotherGaveUp`.
