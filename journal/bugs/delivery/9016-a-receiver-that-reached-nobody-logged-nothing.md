# A receiver that reached nobody logged nothing

**Found** by a tester (N49), with a wrong password for a proxy. The cause was in the receiver's own status, which nobody could reach to ask.

**Fix.** After 10 s without a neighbor it logs what its status waits for, once for each text. A spell has eight such lines at most, since some errors name a new port each time.

**Test.** `TestAReceiverThatReachesNobodyLogsWhyOnce`.
