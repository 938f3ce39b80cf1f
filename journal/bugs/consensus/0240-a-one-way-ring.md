# Cores in a one-way ring committed nothing (K139)

**Found by** an independent tester of agreement.

**Cause.** A status was passed on only to a core that was known to be deaf to its sender, and that knowledge could not go round. Missing batches, slots and
blocks could be fetched only over a link that worked both ways.

**Fix.** A core without a quorum also passes statuses on to the cores that it does not hear. A request to a core that does not hear its sender goes round
by the shortest way (`paxos/detour.go`), and the answer comes directly.

**Cost.** One kind of message, and more statuses while there is no quorum: the simulator's runs, which are full of faults, send a third more messages.
Snapshots and the repair of damaged blocks still need a link that works both ways.

**Test.** `TestCoresInAOneWayRingCommit`, with four cores and with seven, also through a restart of the leader.
