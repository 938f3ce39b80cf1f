# A client's links follow from what it sends

**The problem.** Each Go client was connected to every core, so one core's 8,192 connections were the whole cluster's.
400 clients of cores with 1,024 open files shut the operator out. A new client also asked every core for its revocations over
HTTP, which made 14 handshakes, and a refused one came back within half a second for ever.

## How many links

| option | verdict |
| --- | --- |
| One link | Not built. A move would wait for a handshake, and nobody would tell the client that its core is revoked |
| Two for every client | Not built. The busy clients make the p99, and they lose nothing today when a whole region fails |
| Links by the commands in flight | Not built. In an outage every client waits, so all would dial when the cores can least afford it |
| **Two, and one more for each 8 commands a second that are answered** | Chosen. A cluster has at most two links a client and one for each 4 commands a second, and a slow cluster is asked for fewer |

The least busy client of storm.yaml sends about 100 a second, so all of them keep seven links, as before.

A client with two links failed `TestLargeCommandsOverAThinUplink` in 20 of 30 runs. It learns its line by moving, and with two
links it moved back onto its own unfinished upload. To drop the link that it had left did not help (24 of 40). A large
command now counts as several, which earns the third link (0 of 40).

## Which links

To connect to all and keep the nearest costs seven handshakes. Two at random put a quiet client in a far region. So a client
times a plain TCP connection to each core, and shakes hands with the nearest two. At first it probed once. In the lab the worst
commit was then 403 and 424 ms, against 153 and 254 before the change. The likely cause is that a client which starts before the
cores has no distances. It now probes until it succeeds, and visits a core that turns out nearer: 228 ms, in one run.

Every minute or two a client also visits the core that it has not seen for longest. That brings it home after a failure.
It also bounds the one thing that is lost: a quiet client whose two links both lead to thieves hears of their revocation only then.

## What made a storm worse

The first version collapsed when 10,000 clients dialed with one processor: none of the eight processes had all its clients in after
two minutes. A profile showed the clients making keys for handshakes that they later gave up. These changes followed. The machine was
too busy to time each alone, but for the first.

- Revocations are learned on the links themselves. That halves the handshakes: 2,500 clients took three cores 12.3 s of processor time, from 16.3.
- A handshake has 10 s once the machine has answered, where it had 4. The client tries other cores meanwhile.
- With four cores unanswered, a client dials no extra one. Three failures cannot explain that.
- From the third refusal in a row the whole client waits, for 0.5 to 16 s. A handshake that is cut after a wait counts as a refusal.
- A client that sends less than a command a second pings every 4 to 8 s, where it was 1 to 2.

`route` is pure, and `base/retry` reads a clock and a global source of randomness, so the chooser doubles its own pauses.

## The operator's place

Operators and monitors each have a reserve past the clients' limit. Go clients with an operator's credentials may use only half
of it. Cores no longer share a limit with receivers.
