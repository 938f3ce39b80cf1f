# What limits the storm

**The problem.** storm.yaml's p99 was 104 to 131 at 80ebcfc, and 161 to 255 later. 105 was asked. **Nothing here was kept.**

## The code had not got worse

storm.yaml cut to 30 s, which doubles the faults' weight; logs in memory, in turn, on a quiet host:

| | p99 | longest gap | CPU-s/GB |
| --- | --- | --- | --- |
| 80ebcfc | 113, 135, 133 | 63, 76, 65 | 3.9, 4.0, 4.0 |
| de75cd7 | 136, 125, 124 | 65, 69, 55 | 4.0, 3.9, 3.9 |

On another host, which withheld 3 to 11% of the time, the calm seconds alone had 120 to 200.

## The calm seconds set it

A second's p99 is about 90 while all cores run, and 105 to 111 once a core of the middle is dead. That is a third of the run, and the links then take 70.
The largest wait that is left is in queues and on lines: 11 ms at the median, and 20 to 28 near the p99. A block of 200 KB is one piece, and takes a relay 1.6 ms for each child.

These are single runs of 12 s, in which the leader dies. Each figure is a typical second's p99 after that.

| | storm | its CPU-s/GB | depot-storm | its CPU-s/GB |
| --- | --- | --- | --- | --- |
| As it was | 111, 109 | 3.9 | 120 | 15.2 |
| A margin of 5 ms, and 0.3 of the charge for load | 103 | 3.9 | | |
| A margin of 3 ms, a tenth of that charge, and one for each child in the lane in place of home lanes | 102 | 4.0 | 112 | 14.6 |
| A round and a batch every 3.3 ms | 107 | 4.3 | | |
| Every 2.5 ms | 112 | 4.3 | 100 | 20.2 |
| Two blocks for each round | 150 | 4.4 | | |
| Parts of 64 KiB | 128 | 5.4 | | |
| Batches in step with the rounds, however late | 115 | 4.0 | | |

**Smaller pieces are no gain on this machine.** The simulator gives them 8 ms, but the machine is 79% busy before them. depot-storm has the room, and pays a third more processor time for 20 ms.
No node can tell the two apart: the receivers reported no wait for a processor in either.

**Flatter trees gain 7 ms for nothing.** A charge for depth came in meanwhile. In the simulator it has most of that gain: a median delivery of 16.0 ms for 17.5, and 15.9 with the smaller margin and charge on top.
So those were left out. The real runs that should have told them apart fell on the bad host.

## Left

- After a takeover, commits often stay slow for one or two seconds, and voters lack batches for 10 to 25 ms. By the arithmetic, the middle's last core then sends 2.5 streams for agreement and about 3 to receivers, on a line of 6.1.
  Gossip reckons with a fixed 1.5. A share that goes by what agreement really sends is the next thing to try.
- The first vote after a takeover was not changed: near the p99, syncs take 1 to 2 ms.
