# Which open delays have a marked test

These had no entry in the known issues. Each has one now, and none is fixed.

| row | test, or why there is none |
| --- | --- |
| H4 | `TestFourCoresOfSevenCommitAfterAllWitnessesDieAtOnce` |
| D15 | `TestUplinksThatNarrowTwentyfoldMakeNobodyLate`. Of 36 feasible runs of small fleets with such a fault, one was late, and the test begins with that. Ten wide draws showed no lateness that a narrowed uplink caused |
| D17, the balancer | `TestAClientBehindALoadBalancerIsOnTimeFromTheMomentOfACut`. The older test counts from when the core knows of the cut. From the cut itself, 5 runs of 20 took 2.8 s, and the rest 1.3 s. The guess that the leader's place decides was wrong, and the cause is not traced |
| D17, the firewall; D1 | None. They showed on real processes, and were not staged again |
| D14 | None. Ordeal 6 was on time with four other seeds, and a run takes about 10 s or more |
| D16 | None. One run of such a crowd had not ended after 27 s of a processor, and one in 14 is late |
| H11 | None. It was not staged |
