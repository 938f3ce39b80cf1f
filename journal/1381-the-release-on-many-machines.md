# The release on many machines

One machine is full with 1,000 processes at a tenth of the peak ([1180](1180-a-thousand-processes.md)), and the simulator has approved of what then failed on real machines.

**The questions.**

1. fleet-herd had a p99 of 823 ms and 0.3 s to spare. Do the changes to the estimate of a full uplink, and to bursts, cure that with real receivers, at no cost to fleet-model and fleet-morning?
   That takes the same 31 machines of 8 cores as before.
2. Do 993 real receivers carry the whole peak on lines of 200 Mbit/s? fleet-broadband has never run. Its packed stream is about twice fleet-model's, under which the receivers' 27 machines are up to four fifths busy.
   So it gets twice as many of them, for that one run.
