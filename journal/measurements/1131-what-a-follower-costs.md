# What an archive's writer costs commits

[Entry 1020](../decisions/1020-the-archives-objects.md) measured 14% on the commit p99, where 5% is the aim. The writer shared the cores' processors, and read from the first core, which may have led.
`bench/local.sh follower` varies those two by themselves. Seven cores, 40,000 commands a second, logs in memory, 32 processors; the p99 of 4 s, in ms:

| run | time that the host took, s | no writer, before and after | leader, shared processors | leader, its own | other core, shared | other core, its own |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 101 | 10.7, 10.2 | 15.0 | 12.7 | 12.0 | 11.2 |
| 2 | 100 | 10.8, 10.1 | 14.5 | 11.8 | 10.3 | 13.5 |
| 3 | 132 | 10.4, 13.6 | 12.7 | 11.5 | 12.1 | 10.9 |
| 4 | 279 | 18.3, 17.4 | 16.8 | 23.4 | 18.3 | 18.3 |
| 5 | 154 | 15.7, 11.0 | 13.6 | 15.5 | 10.2 | 16.6 |
| 6 | 2 | 9.2, 10.0 | 9.0 | 8.0 | 9.1 | 9.2 |

Against each run's own mean without a writer, the median is 10% more from the leader and 2% more from another core. Processors of its own gain nothing.
In the even runs the core looked for blocks every 2 ms and sent 32 KiB at a time, in place of 10 ms and 128 KiB. That shows no gain, and was dropped.

**This points at the leader, and proves nothing:** two measurements with no writer differ by up to 42%, and the one run on a quiet host shows no cost at all. So nothing was changed.
If longer runs on a quiet machine bear it out, have a following writer move to the next listed core while its own leads.

Sending the stored runs as they are was not tried. It would save up to three quarters of the traffic, but the core must still unpack each block for the hash that it signs.

The trial of smaller bursts is the commit "Try smaller bursts to an archive's writer".
