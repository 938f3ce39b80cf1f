# A batch was ordered twice, and a refused command delivered (K111)

**Found by** an independent tester of agreement, and by another way by one of snapshots and recipes.

**How it showed.** A command got `failed_precondition`. After a change of leader its batch was applied again, when the command was in turn.

**Cause.** Nothing kept a batch from being ordered twice. There were three ways:

1. A deposed leader's proposals stayed in slots past the next leader's last, and a third leader proposed them again.
2. A core that caught up by blocks did not know which batches they held, and ordered one again when it led.
3. So did a core that had applied a batch before it heard of the run that made it. This one turned up while reading for the fix.

**Fix.** A value already names the trail of the values that its leader took to be the earlier ones, for leases. Decided after any others, it now orders no batch.
So a value counts only on the history that its leader knew. For the slots that a leader did not see, it waits until the batches' own core has applied them.
Values of formats 1 and 2 name no trail and follow none, so stored logs replay as before.

**Cost.** No format changes. A core's batches may wait until it has caught up to where the leader first heard it.

**Why the simulator missed it.** Its clients send everything again until it commits, so a second ordering changed nothing that it checked. Each batch now carries
a stamp whose outcome shows every application. Without the fix about one seed in ten breaks that rule.

**Tests.** The four in `paxos/once_test.go`, and two planted defects.
