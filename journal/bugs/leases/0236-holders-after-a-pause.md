# Two holders after a pause of all cores (K13)

**Found by** an independent tester of replicas and leases. A lease was granted with a time from before the pause, since statuses that had waited
counted as fresh readings of the clocks.

It was already fixed. A status is dated by its echo, and leases run on a clock of their own, which counts no more than has passed since the request.
`TestStatusesThatWaitOutAPauseAreNoReadings` and the simulator's rule of lease time hold both, each with a planted defect. The tester's script passes.
