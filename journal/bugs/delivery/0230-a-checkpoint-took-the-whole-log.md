# A neighbor's checkpoint took a core's whole log (K101)

**Found by** three independent testers, of agreement, of disks and of the operator's tools.

**How it showed.** One core had a retention. Another, with none, was restarted, heard that neighbor first, took its checkpoint and deleted all its own segments.
After the same on the third core, the early commands were nowhere.

**Cause.** Only the policy preferred whole logs, among the cores that it had heard so far and for two rounds. The machine took any checkpoint.

**Fix.** Statuses tell each core's retention, and the machine takes a checkpoint only if one of these holds (`paxos/retention.go`):

- The core's own retention would delete all before it: the checkpoint is older than its age, or the sender's log has its size. That size may count up to a segment from before the checkpoint.
- An operator's trim covers the checkpoint.
- The core has no command to lose, and no other core has earlier blocks. It hears a sure majority for that, and waits 10 s for the rest.

**Cost.** A core that keeps more than all those in reach, and was away for longer than they keep, does not catch up. It says so, and commits that need it wait
for another core or for the operator. An empty core can still begin with a hole if the only cores with more stay silent for 10 s; their copies are untouched.

**Tests.** `TestACheckpointGivesUpOnlyWhatTheCoreMayDelete` and `TestACoreThatKeepsAllAsksOnlyThoseThatDoToo`. Every second seed of the simulator
now deals unequal retentions, and a planted defect shows that it sees the loss.

**Wrong guess.** The first fix compared the two cores' settings. A tester of the fix showed that a sender with the same setting may have been refilled, and hold far less.

**A bug of the fix.** The same tester found that readers hung at a waiting core, and at receivers that counted on its log. Such a core now serves no reader and
offers its neighbors nothing. `TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader` shows the first; only the tester's script shows the second.

**Rejected.** Taking the checkpoint once all others lack the next block: that is just when this core's copy is the last.
