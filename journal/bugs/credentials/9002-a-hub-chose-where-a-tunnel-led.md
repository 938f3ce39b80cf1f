# A hub chose where its depot's tunnels led

**Found** by a tester (N20). A hub told its depot that a core was at `127.0.0.1:5432`, and carried the depot's call there to a real core. From then on the depot
opened tunnels to that port of its own machine, for any client.

**Cause.** "A core has answered at this address" was taken for a fact about the address. It is one about the path, and a receiver had chosen both.

**Invariant.** A carrier dials for others only what a core has listed, or one of its own seeds at which a core has answered its own dial.

| option | verdict |
| --- | --- |
| Refuse loopback and private addresses | No. Cores live at such addresses, and a host name gets past the check |
| Keep an address only if the depot's own dial reached a core | The first idea. Too weak: a name of the hub's choosing can lead to a core today, and to loopback tomorrow |
| Drop every address that a receiver has told | It cuts off those who go by way of a depot to a hub with a forwarder |
| Pass such an address on to other carriers, and never dial it | Chosen. Only the machine whose operator named it dials it |

**Also mended,** by reading: a tunnel dropped bytes that came together with the end of their connection. No test shows that one.

**Tests.** `TestAHubsAddressForACoreLeadsToNoServiceOfADepot`, `TestNoReceiverNamesAnAddressForATunnel`. **Cost:** one more hop where a depot could have dialed its hub's forwarder itself.
