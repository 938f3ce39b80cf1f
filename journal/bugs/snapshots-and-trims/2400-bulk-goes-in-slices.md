# A snapshot or old log still made a depot's live reader late (D20)

**Found by** an independent test of the receivers, by a model. After [the first fix](1510-the-live-stream-goes-first.md), a second one was late in 7 runs of 11 on 10 Mbit/s, by up to 27 s.

| cause | fix |
| --- | --- |
| Nothing passes a piece of 256 KiB. It takes 2.1 s on 1 Mbit/s, and three parents send one each. The child meanwhile takes the link for silent, and ends it | Bulk goes in slices of half the window, down to 2 KiB. Live pieces and signs of life go between them. Its window gets no head start |
| The parent guessed which feed was live, from a Status that was up to 2 s old, and in which a weak node lists nothing. A feed that was 4 s behind lost its precedence, and so stayed behind | The child says which subscriptions are bulk. A track that has once been current stays live, however late |
| One parent's bulk makes a queue, and another closes the live stream's window for it | The child says so, and bulk pauses |
| Bulk that yields seems slow, so its lanes moved every second, and each move cost a piece | A parent that sends slices has not deserted a lane, and such moves get ever rarer |
| A live reader that started beside old log waited for all pieces under way: 1.9 s on a real 2 Mbit/s, and 5 s staged | History whose pieces take over half a second to arrive is bulk even alone |
| A run sorted before the live stream, so a relay advertised the run's position as its live one | Runs sort last |

Only a subscription that calls itself bulk is sent slices, and v0.4.0 skips the new messages. So this needs no new format, but it needs the new program at both ends.

The worst wait of the live reader, in seconds, with three real cores behind a router with a queue of 100 ms, on a busy machine:

| line, Mbit/s | beside a snapshot | beside old log | the load's time, where the line alone needs 24 s |
| --- | --- | --- | --- |
| 1 | 0.4 | 0.4 | Over 45 s. The live stream takes half of this line |
| 3 | 0.3 | 0.3 | 37 and 33 s |
| 10 | 0.3 in each of three runs | 0.1 | 28 to 31 s. It had been over 45 in one run |
| 100 | 0.3 | | 28 s |

**What failed.** Slices alone were 22 s late on 1 Mbit/s: the window began at 64 KiB whenever its queue was gone, which overflowed the router. A grace for slow slices, doubled with each
move, still left 3.8 s. A rest by the parent's own view of the queue left 5.1 s on 3 Mbit/s, since what looks like a host's noise excuses that queue.

The two words were first fields that took no byte while unset. `TestNodesSkipTheFieldsAndKindsOfALaterVersion` then had its own fields read in their place, so they are messages.

**Weighed.** Taking arriving bytes for a sign of life would not have helped below 1.5 Mbit/s. A second connection for bulk costs handshakes, and needs a second window and order of Acks.

**Cost.** A sliced piece is copied once more at each end, and encrypted for each link. A snapshot starts with a small window. On a long link that loses packets, bulk beside a live stream
gets about what one connection carries. A live stream that fills the line for good leaves the depot's other readers nothing.

A crowd pays too. With 24 depots that loaded 48 MiB in the lab, on a saturated machine, the cores sent 5.2 and 5.8 copies for 1.8 and 1.7, and the load took 24 and 16 s for 14 and 12.
The first of those runs also had a p99 of 6.4 s from submit to delivery. Neither was traced. Staged in one zone, the copies stay the same, and the load takes a quarter longer.

**Still open on long lines.** All figures above are for a round trip of nearly 0. An independent test of this fix, by a model, added 150 ms, and was late in 12 runs of 12, by up to 4.1 s.
The links then open strands, on which bulk goes whole unless the same parent feeds a live lane. The marked `TestTheLiveStreamGoesFirstOnAThinAndLongLine` is late with one parent, so there is another cause too.

**Tests.** `precedence_test.go` has lines of 1 to 100 Mbit/s, and stages each rule by hand, the 4 s within which a new reader counts as live too. `TestSlicesThatMakeNoSignedPieceAreRefused` has bad slices.
