# An earlier process read on, or ended its successor

**Found** by a tester: with their depot down, two processes under one id both got every command at their standby. A review added that after a depot's restart an earlier process
without `age_ms` ended the later.

**Cause.** Only the first address compared a worker's processes, and only in memory.

**Fix.** A guest tells its `home`: a hash of its first address and its machine. A standby ends the earlier of two with the same home, source address, credentials, name and id.
If that was a stray, its successor is missed in its place. And the data folder keeps the last instances of each id.

**Weighed.**

- The id alone, or with the first address, would end the worker of another depot. Every depot may call its receiver `localhost` or `192.168.1.10`, and have a worker `gates`.
- The depot's name would be exact, but a process that starts while it is down cannot learn it.

**Left.** Two processes on different machines send a standby just what the workers of two depots would, and two standbys do not see each other's guests. To end one would stop a sound worker in that other world.
`await` says no meanwhile, since the depot is silent. Without a data folder and without ages, a restarted depot has nothing to order two instances by.

**Cost.** A standby can now end a worker with an id, as its own node always could. The receiver writes its file of workers at each start of such a process.

**Tests.** `TestAStandbyEndsTheEarlierProcessOfADepotThatIsDown`, `TestAStandbyGoesByItsGuestsAges`, `TestAnEarlierProcessWithoutAnAgeEndsNoLaterOneAfterARestart`. Marked: `TestALaterProcessEndsAnEarlierOneAtAnotherStandby`.
