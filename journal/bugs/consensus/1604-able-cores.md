# Able cores

**Found by** an independent test of the cores' disks, by a model (H20, H22). A removal beside a hung or full disk stopped the commits, and so did a new core with a small disk. Hung witnesses stopped
four good cores. A leader with a hung disk kept the lead, and nothing was trimmed.

**Cause.** A core whose disk hangs goes on sending statuses, and only silence counted. Low disks counted for submits, and not for changes.

**Fix.** The machine times its own writes, and tells `Hung` after 2 s without progress, in a field at the end of the status. `View.Able` is sure, in touch, not hung and with room.

- `nextStep` makes no change that takes the quorum from the able cores. If they have none, a new core may still join. `Amend` refuses such a removal, and names the disk.
- A hang is known only after 2 s, so the step that takes a core's vote away also needs a quorum's votes from after the request. Those are on disk.
- No core is or stays set aside beside an impaired witness.
- A leader whose disk hangs is unfit, and stays so for 4 s, so that the lead does not go round among disks that are all slow.

Tallies and recovery know nothing of it.

**Cost.** While a witness's disk is low, no region is covered against a power cut.

**Tests.** `TestNoRemovalLeavesTheCommitsToAnImpairedCore`, `TestALearnerWithoutRoomVotesOnlyIfThatStopsNoCommit`, `TestNoCoreStaysAsideBesideAWitnessWithABadDisk`, `TestALeaderWhoseDiskHangsHandsOver`.

**A second test** had the witnesses' disks hang 1.5 s apart, before the first was known. So the roles also end once a witness's vote has stood behind the decisions for 0.5 s.
In an idle stream no vote is due, and that stays open: it would take writes that serve only as probes. Both are in `TestCommitsOutlastWitnessesWhoseDisksHangASecondApart`.
