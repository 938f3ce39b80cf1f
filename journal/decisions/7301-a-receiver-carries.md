# A receiver carries an application to a core

**Problem.** At a depot, `tidewater submit` and `await` failed unless the application could dial the cores. One that needs its own
name as the sender cannot have the receiver submit for it.

**Invariant.** TLS runs from the caller to a core, at an address that a core has named or answered at.

## Choice

The receiver reads the first message of TLS with Go's own parser. If that asks for `core.tidewater.internal`, it passes the bytes on.

The authenticated tunnel ([5700](5700-tunnels-to-the-cores.md)) would keep strangers out, but only Go could speak it. HTTP CONNECT inside TLS
has the same fault, since gRPC libraries show no certificate to a proxy. So the receiver cannot know who calls, and bounds what a stranger gets:
128 new connections a second and 512 open ones for a host, and none of the nodes' protocols, whose handshakes have turns of their own at a core.

Of Go programs, only those with a client's credentials ask by that name. A node that did would take a hub for a core, and could carry in a circle.
An operator's commands count the cores that they dial.

## A hung core

A caller with one address has no second link to compare with. So the receiver watches: after 100 ms without an answer to a caller's bytes
it probes that core, then the others, and ends the connections if only another answers. These are the worst waits of a Go client, in virtual time:

| | knows only the receiver | also knows three cores that it cannot reach |
| --- | --- | --- |
| Without the watch | 1.03 s | 1.03 s |
| Without `dialWithinReach` | | 2.4 s |
| With both | 0.33 s | 0.33 s |

I had expected the client to need no change. But it ranks addresses by their failures, so after one lost link it preferred those that
had never answered, and waited for their dials. A stranded client whose dials are all of such addresses now dials one that it has reached.

## Left

- A core that hangs over 100 ms after a caller's last bytes is noticed only at the next. Go clients ping, and poll during an `await`.
- The core sees the receiver's address, and a stranger can begin handshakes there past a firewall.
