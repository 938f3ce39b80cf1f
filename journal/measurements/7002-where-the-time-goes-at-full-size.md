# Where the time goes at full size

## The questions

993 receivers at the peak need about 150 processors, so one machine of 32 can only simulate them, and the simulator has no machines that stall.

1. Where does the p99 of fleet-broadband go on real processes, since the changes for busy hosts, and how far is it from v0.5.0 and from fixed trees?
2. Do depots that can only dial out stay on time at that size, while hubs die?

The smallest cluster that answers them is that of the last such run: 84 machines of 8 processors with 12 receivers each, which were 43% busy at the median and 83% at the worst, and six for cores and clients.

Those runs left one more: are the late receivers the product's fault, or only that of machines which lack the time? The first run of each program met different machines that stalled.
So the second cluster has 10 receivers to a machine, which leaves each a third more than it needs when half of the time is stolen, and one machine for each core.
The two programs take turns three times, and the control runs once.
