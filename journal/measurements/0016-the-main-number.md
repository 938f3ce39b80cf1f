# The main number, from the baseline on

`storm.yaml` unmodified, the `baseline` tag (5f21c30) and afe561b in turn on a 32-thread machine that ran nothing else.
"Taken" is the processor time that the machine's host kept it waiting, in seconds.

| | taken | p99, submit to delivery | p99 of commits | receivers' CPU-s/GB | copies across regions |
| --- | --- | --- | --- | --- | --- |
| baseline | 117, 8, 65 | endless in all three | 222, 143, 154 ms | 10.2, 10.3, 10.3 | 11.3, 12.4, 10.8 |
| afe561b | 116, 2, 11 | 219, 147, 131 ms | 115, 103, 101 ms | 4.0, 3.9, 3.9 | 1.7, 1.7, 1.9 |
| af746e3, on another machine | not measured | 107, 111, 105 ms | 92, 94, 92 ms | 3.3, 3.1, 3.1 | 0.02, 0.04, 0.04 |
| ceb12b9, in turn with the next | 207, 49, 16 | 2,785, 138, 126 ms | 257, 99, 99 ms | 3.9, 4.0, 4.0 | |
| d0ddc4d | 98, 130, 87, in rounds three times as long | 201, 152, 150 ms | 101, 101, 103 ms | 3.9, 4.0, 4.0 | |
| 2e55d48, on another machine | not measured | 139, 190, 174 ms | 101, 118, 111 ms | 4.0, 4.3, 4.2 | 0.02, 0.03, 0.03 |

"Endless" means not delivered 5 s after the load ended, where those runs were cut off.

## Each bottleneck in turn

1. **Trees never formed.** On a busy machine every line measured slow, so no node offered room ([51](../decisions/0051-measuring-an-uplink.md)).
2. **Receivers' processor time,** mostly waking threads ([61](0061-receiver-cpu.md)).
3. **The cores' processor time,** for the same reason ([14](../decisions/0014-pacing-the-cores.md)). With these two the scenario first fitted the machine.
4. **Loss between east and west** set the quiet tail of commits ([10](../decisions/0010-payloads-to-the-cores.md)).
5. **The machine, still.** The same program gives 131 or 219 ms by how much the host takes, and 1,802 with three more
   threads busy. A receiver's profile is now per byte: a quarter system calls, a fifth AES, an eighth BLAKE3.
6. **Receivers that started on far pushers or weak relays,** and the pulls that followed ([54](../decisions/0054-long-links.md),
   [56](../decisions/0056-short-of-processor-time.md)). The row of af746e3 is not a fair pair with the one above. In turn on one machine, 219af10 and
   94432f9 gave 123 and 127 when the host was quiet, and 6,357 and 733 when it was not: the gain is in the bad runs.

The faults themselves hardly show in the p99: the two takeovers hold up commits for about 0.2 s in 60.

The work on [jammed links](../decisions/0057-jams.md) did not lower the number. Where ceb12b9 and d0ddc4d ran in turn, the old code is the faster in its two good
runs, and has the only run that broke the third promise. Three rounds on such a host do not settle which is better.

The work on [laggards](../decisions/0058-crowds-of-laggards.md) and [slow relays](../decisions/0059-slow-relays-and-stale-queues.md) did not move it either. In turn on one machine,
3be9981 gave 144, 129 and 120, and 1f33150 gave 146, 120 and 117. For peak.yaml it was 152, 136 and 97 against 201, 126 and 100. Both
follow the time that the host took in each round.

## What would lower it

- Receivers sit about 20 ms behind the commit at the median, and a payload is known some 30 ms before its decision.
  Spreading it early and releasing it by a small notice could hide most of that. [It was tried later, and lost](../decisions/0099-spreading-before-the-decision.md).
- A fleet with no time to spare still turns to pulls, which cost more than pushes. That matters more than any millisecond,
  since it is also how [the full size misses](0078-many-machines.md).
