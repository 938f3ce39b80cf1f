# Uplinks and windows

With capacity as a limit, the simulator gave depot-storm.yaml a p99 of about 100 ms. On real processes the same code was late by seconds in peak.yaml, and in fleet-model.yaml.
The simulator's line is one queue and its hosts are quiet, so it hid all four causes. Each was found from the nodes' state, written out once a second.

| cause | how it showed | mend |
| --- | --- | --- |
| A train's fillers leave in any order, and one of them was timed | Uplinks of 6 MB/s read as 10 to 21, and got children | The last Ack times the train |
| A train grew with the noise of round trips, which on a weak uplink it caused itself | Acks waited 1 to 3 s behind fillers, and a few receivers fell 20 s behind | At most 40 ms, a rest of eight times as long, and parents last |
| On a busy host, a train of 4 ms is timed with 10 to 30 ms of noise | Capacity read half, and no parent had room | The limit gets the benefit of the doubt; windows and slack allow for the noise |
| The spool wrote a lane into fresh memory | 4.9 CPU-s/GB, against 3.8 without it and 3.75 at v0.2.0, on 31 machines in pairs | The faster the stream, the fewer nodes spool |

| fleet-model.yaml, one run each | p99, ms | late pairs |
| --- | --- | --- |
| With the doubt only | 1,835 | 22 million |
| And the last Ack, noise in the window, and moves of a trailing lane | 864 | 11 million |
| And bounded trains | 250 | 0 |
| And fewer spools, slack for noise (bd4e6ed, three runs) | 181, 169, 171 | 0, 0, 82,476 |

## Wrong guesses

- That a train measures only what the stream leaves free. The lab's line is one queue too.
- That fewer acknowledgments, pulls or the limit cost the processor time at peak. Taking pulls or the limit out changed nothing clear. It was the spool.
- That the stalled connections were TCP's fault. The pieces had arrived, and their Acks had not left.

## Left

Before the spool's mend, peak.yaml, storm.yaml and fleet-night.yaml were late on one machine. At e754b5b the first two kept all promises, in one run each on a quieter machine. The third has not been run since. Without any spool, 20 receivers at peak had the p99 of v0.2.0.
