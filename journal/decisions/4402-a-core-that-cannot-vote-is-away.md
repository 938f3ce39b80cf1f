# A core that cannot vote is away, even if it talks

**Found** by an independent test, by a model. One core's disk hung, and 40 s later a region of three lost power. Six sound cores then committed nothing.

**Cause.** A rebooted core needs ledgers from four sure cores, from its witnesses, or from all others, each written after its new incarnation was stored. The hung core
can store nothing, so it cannot answer. Only silence made the leader set a core aside ([160](0160-setting-a-core-aside.md)), so there were no witnesses either.

**Fix.** The policy counts a core that says `Hung` as absent. A full disk shows the same way, since the writer waits for room. The mechanism is unchanged, and safe for any choice.
A core that is only recovering, or low on space, can still store an answer, so it is not set aside.

**Test.** `TestARegionOutlastsAPowerCutWhileAnotherCoresDiskHangs`, which waits for ever without the change.

## What bounds the time

Noticing takes 0.5 s for silence, and 2 s after a write for a hung disk. An idle leader writes at least every 10 s. The leader then waits 512 times the round trip to a majority plus a sync,
within 4 and 30 s, and two commits set the core aside. With round trips of 36 to 64 ms that is the 19 to 33 s that were measured.

**Not shortened.** This is reasoning, and was not timed. The wait exposes the cluster to one region's power cut for half a minute of each absence: at one such cut a year, one absence in a million.
Every shorter wait that matters is below the 5 to 20 s of a restart, so each core of a rolling restart would be set aside and brought back. That is four changes of roles, each of
which holds all commits for a round trip, and a spell in which the three witnesses are needed although the core is about to return. Those costs are certain, and come with every upgrade.
