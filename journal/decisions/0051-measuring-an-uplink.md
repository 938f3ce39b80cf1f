# Measuring an uplink

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** Shares go by uplink, so a node must know its own before it is loaded, and within a second or two when
it changes. A socket's queue hides behind megabytes of buffer, and differs between the lab and real TCP.

**The method.** Each block carries its sender's clock. The receiver subtracts the least delay of the last few small
messages, and reports the rest. When k copies of a block have arrived within some time, the line carries at least that
much, and the best such bound is the sample. A node without children sends a filler.

Each version was overturned by a run:

| what happened | cause | change |
| --- | --- | --- |
| In the lab at peak, trees never formed, and all 100 receivers got a fifth of the stream | On a busy machine every line measured slow, so nobody had room | Room comes from the best sample less noise, and errs high. Only a standing queue sends children away. With 3 ms of simulated noise the p99 went from 256 ms to 46 |
| A node at 130 Mbit/s believed in 849, and its children were over 2 s late | Statuses queued behind blocks raised the base delay, until the queue passed for distance | A status on the heels of a block is no sample |
| Estimates needed over 3 s to fall in `herd.yaml` | Slow samples had to agree with each other, and in a queue they do not | Each sample is corrected for noise by itself, and three surprises replace the estimate |
| A core's estimate stuck near zero, and so did the history that it served | A stall looked like a full line, and a busy server did not measure | A fall by more than 32 times is an outage. A low estimate is always measured again |

The first was found only in the lab. The simulator had no noise until then.

## A fleet that felt weak

When the load began one second after 450 simulated receivers had started, the median wait was over 300 ms for 2 s. A dump of
every node's offer showed why. A first sample with noise can read 4 GB/s. A few of those raised the typical uplink to 400 MB/s
where it was 100, so the median strong node offered one slot. Everybody starved, and since room is endless in an idle
stream, 50 Mbit/s nodes took up to 18 children and cores 27.

Now the best quarter of the neighbors is trimmed from the mean, a node takes nobody before it has measured, and never more
than 2.5 times its share. A core takes each further starved child more slowly. The first second's median went to 58 ms.

Weak nodes also believed in four times their line now and then, which cost dawn.yaml a worst wait of 472 ms. A status
that *left* on the heels of a block, and arrived a little later, had passed for the link's base delay. Without those, the
worst was 79.
