# Whose lag, and whose fault

**The problem.** A receiver's lag was wrong in three ways. It stuck at about 132 s, since it was read from 256 marks half a second
apart. It was that of the foremost reader, so a `tail` hid a stuck application: `TestATailBesideASlowApplicationDoesNotHideItsLag`
reads 0.0 s at 265f100. And after a restart on an idle stream, a receiver whose application had everything showed `lagging`
(`TestAReceiverThatJoinsAnIdleStreamDoesNotLag`). All three came from asking gossip, which thinks in blocks and readers.

## What is measured

Lag is now the age of the oldest command that an application has not applied, for the slowest one (ef96ae2). Gossip has no part in it.

| where the age comes from | verdict |
| --- | --- |
| The depot's clock, less the command's time | A wrong clock is a wrong lag, and format 1 has no time |
| When the receiver learned of the index | Needs no clock, but calls a day's backlog seconds old after a restart |
| Both: the second, and for what was there before the start, the command's time against the newest block's | Chosen |

The marks are no longer dropped but merged, in steps of at most 1/128 of their age. A day takes under 4,000, and is right to 1%.
A receiver on a line that delays everything alike still sees no lag, since old news is news to it. So the core that takes its report
adds the commands that it has not heard of.

**Sent is not applied.** A remote application at a low rate can stand still for hours before the HTTP/2 window fills, and until then
the receiver sees a reader at the head. So Go's `Subscriber` reports its position twice a second, named or not. A gRPC caller that
gives a name must report too. Counting what was sent until its first report would have hidden one that hangs at its first command.

## The cause

A late subscription that spent most of the last seconds waiting for a block is late for its line, and otherwise for its application.
That fails for a remote one, whose handler waits while commands pile up in buffers. The first rule for that compared the age of the
applied command with that of the sent one. It is wrong in a fast catch-up, where a report half a second old is many seconds of stream
old. The rule now asks how long ago the unapplied command was handed over.

A block costs 280 ns of bookkeeping (`BenchmarkBlock`), and a command one atomic store.

## Names

`Named` is a method, not an option of `Subscribe`: a new parameter would break each program that names that method in an interface.
A `Subscriber` that fails over would leave its name behind on every stand-in, to be missed for ever. So it is a guest everywhere but at
its first address, and keeps reporting there.

## Alerts

The disk alert forecast zero bytes, while submits stop at the reserve. And once they stop, the disk stops filling, so any forecast
clears during the outage. There are now two rules, on two new metrics. "Fewer than five cores" became "a core is missing, and the rest
are a bare majority". deploy/alerts_test.yml fails on the old rules for each of these, and another test checks that real nodes serve
every metric that a rule names.
