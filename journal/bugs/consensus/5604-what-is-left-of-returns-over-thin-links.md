# What is left of returns over thin links

Both of these stay open.

## A link of twice the stream

[424](0424-cores-behind-a-thin-link.md) inferred the cause, and it is now measured, with real nodes in virtual time. Of 70 Mbit/s, the region's receivers took 34 to 35 and its
cores 35 to 36, for a stream of 33. The link was full, and the cores' lag rose to 4 s. No window can mend that: one copy has to serve both.

- *The cursor goes first.* The receivers then fall behind until they meet the cores, at about half the absence. That keeps the promise of 2 s only after absences of
  up to 4 s. It might pass the test, and would not mend the issue.
- *The late core gets new blocks too, and feeds its receivers.* It would sign blocks that its own log does not lead to, and must hold all of them until it does.
- *The parent sends only each block's header and hash, and the body comes from a receiver next door.* The core trusts no receiver by that. It looks right, but a core's
  gossip cannot take from a receiver today, and receivers may not be dialable. Not built.

## Queues of 8 ms

Of 200 simulated returns, 18 broke the test's bounds, and the longest pause was 0.46 s. Fourteen had a change of leader. The other four missed a bound by 0.2 s at most.

Twelve of the fourteen were traced. In eleven the first cause was that a majority complained, and the leader itself or the core beside it then asked another to lead.
Eight of the twelve came about 2 s after the return, when the returned cores are level and their clients send their backlog. Two came with the first windows, and two later.
A core that sees the leader's proposals being decided might ignore such complaints during a comeback. That was not tried.
