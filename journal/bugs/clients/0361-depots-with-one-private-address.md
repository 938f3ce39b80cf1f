# Depots with one private address (K140)

**Found by** an independent tester of delivery.

**How it showed.** 32 depots behind NAT, all at 192.168.1.10:7400 and with no `advertise`, were all late with no fault, some for the whole run.

**Cause.** Gossip knew a node by the address that it gave. A second link with one address counted as a restart of the same node, and closed the first. The address also made the name by which
routes avoid loops, and a shunning of one depot fell on all that shared it. Any receiver could throw another off its links by giving that one's address.

**Fix.** A node is its address together with the name in its certificate, which the driver hands over with each connection. Nothing changes on the wire. The table that put names into decisions is no longer needed.
The simulator gives no names, so its runs are as they were.

**Cost.** None measured. Two depots that share both their credentials and their address still collide, and the fleet's view calls them `duplicate`.

**Tests.** `TestDepotsWithOnePrivateAddressAreAllFed`, `TestALiarDoesNotHaveOthersWithItsAddressShunned`. The script now has no late depot.
