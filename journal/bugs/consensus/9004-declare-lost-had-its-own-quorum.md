# `declare-lost` had its own idea of a quorum

**Found** by a tester (N18, N30). The command revoked machines for good, and said that the cores went on, where all witnesses were among the lost, or where
a learner's log made up the majority. It refused where the operator's addresses were spelled otherwise than the cores'.

**Cause.** It counted the nodes of a survey, which has a line for each address. The rule is about the seats of the list, and their roles.

**Fix.** It walks the latest list by name. It applies the rule of recovery (a majority of the members are whole, and nobody else is silent), and then `paxos.Quorum`,
which is agreement's own. Without a witness it names them, and advises a spare, which may be empty.

**Not covered.** A change of roles that was accepted in the last moment before the blackout is in no status. If that names only lost cores as witnesses, commits wait until a spare is started for one.

**Tests.** `TestNotAllWitnessesAreDeclaredLost`, `TestALearnersLogEndsNoBlackout`, `TestADiskIsDeclaredLostWhateverAddressesTheOperatorHas`. **Cost:** none.
