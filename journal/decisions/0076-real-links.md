# Real links and real power cuts

The lab's links are a model. To find where it flatters, the same scenario ran on three virtual machines of 8 AMD EPYC
cores, one for each region, once with the lab's shaping and once with `--unshaped` over real TCP: 1,500-byte packets, round
trips of 30, 40 and 70 ms, 7 cores, 6 receivers, 4,000 commands of 1 KB a second for 20 s. Commit f9e7142, one run each. The
network between the machines is tunnelled, and the shaped runs add its own 2.5 ms to each round trip.

| loss | submit to delivery, shaped (p50, p99, max ms) | real |
| --- | --- | --- |
| none | 63, 94, 107 | 53, 100, 336 |
| 0.1% | 63, 92, 115 | 54, 101, 250 |
| 1% | 66, 118, 269 | 62, 154, 413 |

The same at 05e1190, for 30 s, with one shaped run and two real ones. No run changed its leader.

| loss | shaped (p50, p99, max ms) | real | real again |
| --- | --- | --- | --- |
| none | 50, 74, 131 | 55, 110, 256 | 53, 83, 196 |
| 0.1% | 50, 74, 107 | 54, 95, 174 | 53, 80, 163 |
| 1% | 54, 86, 127 | 65, 117, 191 | 67, 119, 171 |

The lab now counts the real network's delay toward a link's, so the shaped runs no longer carry it. The model is kinder than
real TCP by 3 to 13 ms at the median, and by 6 to 36 ms at the p99.

## The model missed BBR's probe

The guess was that loss would be where the model and TCP part. The largest gap was in the run without any. Its worst
delivery in each second was 36 to 50 ms, except in four seconds, where it was 77 to 292 ms. `ss -ti` showed why: busy
connections at `cwnd:4`. Every 10 s BBR drains its queue to measure the round trip, and for 200 ms and a round trip a
connection carries four packets at a time. Larger packets or a shorter round trip would hide most of it.

The shaper now has it, as `probe_rtt: true` on a link (23abbd6). It is not the default, so that the scenarios keep the model
against which their targets were set. For the product it means that a near-stall of one wide-area connection for a quarter
of a second is normal, and no sign of a bad neighbor.

## Real partitions

The middle region was cut off for 8 s, and later the eastern one, in one direction, for 8 s. All 203,760 commands were
committed and delivered in one order. The checker did not know of these cuts, so it listed the cut-off receivers as late.

The finding was in the healing: the side that had never been cut saw a commit gap of 835 ms and waits of up to 2.7 s, with
four changes of leader in four seconds, while the returning cores were 24,000 commands behind.

At 05e1190 the same cuts gave a gap of 199 ms and one change of leader when the middle region left, and no change when the
eastern one did. The healing was still the worse part: gaps of 355 and 549 ms, nine more changes, and a median commit of up
to 1.8 s. This time the machines were sampled. With packets of 1,500 bytes each carries about 50 MB/s, and the returning
cores, receivers and clients filled that on all three. One dropped 14,000 packets a second, so the cores that had never been
cut lost each other's messages too. The lab's links do not show this, since a full one pushes back and drops nothing.

An attempt to get those changes of leader in the lab failed. The middle region was cut off for 8 s and came back over links of 400
Mbit/s, over the same with 10% loss on all for 4 s, and over 100 Mbit/s with 3%. In 18 runs, half of them at 3be9981 and half
with [most of the later changes](0019-thin-links.md#a-region-that-returns), there were one or two changes each. The logs of twelve were
read: one change at the cut, and at most one back to the better place. Those changes send less at a healing, which may help real
links too. That is not measured.

## Real power cuts

These used the production commands, since a power cut takes the lab's own process along. One client submitted 4,000
numbered lines a second, and kept its acknowledgments on another disk. The machines' unsynced writes were dropped, and the
marks removed as a reboot would, for 3 cores, then 2, then 5 at once, and then twice for all 7. All 172,040 acknowledged
commands were at the index that they had been given, once each and in order, and the seven cores' streams had one checksum.
The lab's `silent` kill needed no correction.
