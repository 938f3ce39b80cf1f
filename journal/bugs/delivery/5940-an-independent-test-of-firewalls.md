# An independent test of depots behind firewalls

A model that wrote none of this tested it with real programs in network namespaces, on a busy machine. It found no loss and no wrong answer.

## A seed that hangs held up the search for a core

The reporter made one handshake at a time, to spare cores that are busy. But a hung process's machine still takes calls, and a handshake has 10 s.
A depot whose hub hung gave its line up after 8 s, and might then draw that same hub from its seeds.

| case | before | after |
| --- | --- | --- |
| First current read of a depot that starts while one of its two hubs hangs | 9 to 10 s, for 11 of 18 | 1.6 s at most |
| The same while a core hangs, in an open network. v0.5.0 took 8 s | 10 s | 2.5 s at most |
| `await` after a hub hangs | Up to 17 s | The last no comes after 8.3 s |

A search now allows one more handshake after 2, 4 and 8 s. Cores that answer within 2 s get no more than before.
To ask known cores before other seeds was weighed. It helps neither a depot that has just started, nor one that meets a hung core.

## A firewall that takes calls (open)

A transparent proxy that accepts a call to a core wins the race against the hubs each time, so the depot never reports. Two cures were weighed, and not built.
To prefer hubs after a failed handshake would turn an ordinary fleet to tunnels whenever a core hangs or is crowded. To race whole handshakes is
the right cure, but needs the race to move from the `Network` into `Endpoint.Dial`. It is a known issue.

## Smaller

- A password with `#` or `?` after digits passed for a host and port. That is now refused, and the message says what to encode.
- A 407 was answered with advice to open a port.
- With three hubs of v0.5.0 and one new one that restarted, a depot's current reads came back 3 to over 20 s after that hub. An old hub's refusal counts as a failure to
  reach the core, and each later try asks one hub at random. The manual now says to upgrade all hubs first.

## What held

A hub that died, hung, vanished or lost the cores delayed deliveries by under 1 s, and current reads by 2 s. Cores were moved, replaced, restored and upgraded under such depots.
One hub took over 200 depots within 3 s, in 140 MiB. It refused each of nine requests that named no core. Catching up took 19 s on lines that need 16, also when a hub hung or died.
