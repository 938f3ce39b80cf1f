# Storm after the changes to clients, readers and busy hosts

A tester had seen a worse p99 for quiet clients after a leader's fault. So `storm.yaml` ran in turn with cbfc9045 and 63cb09ff, on a
virtual machine with 32 AMD EPYC threads and nothing else, with the logs in memory. Times are in ms, in the order of the runs.

| | v0.5.0 | 63cb09ff |
|---|---|---|
| p99 | 5571, 135, 146 | 1024, 134, 104 |
| p99 during faults | 6029, 172, 212 | 173, 217, 156 |
| Longest commit gap | 256, 68, 67 | 115, 67, 58 |
| Time that the hypervisor withheld | 10.7%, not reported, 2.9% | 7.9%, not reported, 1.3% |
| The machine's processor time, s | 2092, 2080, 2082 | 2030, 2089, 2097 |

No promise broke. The p99 follows the withheld time, so these runs show neither a gain nor a loss. The target of 95 is missed.
The storm's clients are busy, so this says nothing of quiet ones.
