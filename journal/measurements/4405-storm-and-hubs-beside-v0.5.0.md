# Storm and hubs, measured beside v0.5.0

Each pair ran in turn, three times, on an otherwise idle virtual machine with 32 AMD EPYC threads, with the logs in memory. Times are in ms.

## storm: the redesigns cost nothing that three runs can show

| | v0.5.0 | 8c84d634 |
|---|---|---|
| p99 | 150, 102, 101 | 126, 103, 114 |
| Longest commit gap | 89, 55, 70 | 49, 53, 57 |
| Receivers' CPU-s/GB | 4.0, 3.9, 3.9 | 3.9, 3.9, 3.9 |

The median p99 is 12% higher, and within v0.5.0's range. No run broke a promise. That commit lacks the hubs, with which storm has not been run on real processes.

## One hub: the collapse is gone

[The manual](../../docs/performance.md#one-hub) has the figures. With 120 depots at the peak, v0.5.0's hub was 8 to 12 s behind before any pause, and rated its uplink at 290 to 440 MB/s.
That of bf361964 rated it at 1,580 to 1,740, and took 1.0 to 1.3 processors. Its worst delivery after the pause met the aim of 1.2 s in all three runs. Its memory missed the aim of 130 MB in all three, by 1 to 9.

## hubs.yaml: late on a starved machine, and not yet known on a sound one

The hypervisor withheld 12 to 21% of the time during these runs, so they measure that shortage too. All six broke the 2 s, and none lost or reordered a command.

| | without hubs (8c84d634) | with (bf361964) |
|---|---|---|
| p99 | 65,536; 68,157; 56,623 | 43,778; 3,670; 51,118 |
| Late pairs, in millions, of 256 | 193, 166, 82 | 57, 8, 90 |
| Stolen time, % | 19, 19, 21 | 20, 17, 12 |
| Depth | 5, 4, 4 | 3, 3, 3 |

The target is a p99 of 100. In every run the p99 up to the commit was over half of the whole, and the leader changed 2 to 15 times. So the cores' behaviour on a starved machine is the next thing to trace.
The run with the least stolen time was the worst with hubs, so that shortage may not be the whole cause.
