# The lab's NAT beside real namespaces

The lab models NAT as calls that get no answer, while the node's own work. This checks that once against the kernel.

Both runs had 3 cores, 2 hubs and 30 depots on three processors of a busy machine, with 100 commands a second for 20 s after 20 s of warm-up. In the real one, each
node had a network namespace, each depot had a private address behind nftables' source NAT, and the router dropped calls to depots.

| at the end | namespaces | lab, `dialable: false` |
| --- | --- | --- |
| Late deliveries | 0 | 0 |
| Of 128 lanes, fed by the cores | 13 | 10 |
| By the two hubs | 57 and 50 | 90 and 28 |
| By depots | 8 | 0 |

So the model gives the same kind of fleet: the hubs feed nearly all. These are single runs, and say nothing of how evenly two hubs share.

Depots feed 8 lanes in the real run. They can reach only cores and hubs, so those are the hubs' own. Both kinds of run allow that.

The lab lacks private addresses that collide or lead elsewhere, mappings that expire, changes of address, firewalls that stop a depot's own calls, and proxies.
The tests in `internal/server/receiver` and `internal/network/transport` have the last three.
