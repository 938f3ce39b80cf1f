# What is left of a relay's cost

**The problem.** A relay takes 3.8 CPU-s/GB at peak, where 3.2 was asked, and 15 with commands of 128 B, where 11 was. At night it takes a fifth more than v0.3.0. **All three are still missed.**

`perf record -g` over about 100 receivers on a full machine, in % of their time:

| | peak | 128 B | night |
| --- | --- | --- | --- |
| Reading and writing sockets | 17 | 14 | 14 |
| Sleeping and waking, and the runtime's monitor | 9 | 17 | 18 |
| Opening parcels, and BLAKE3 | 19 | 9 | 8 |
| The signature | 6 | 4 | 9 |
| Going through the commands | 5 | 13 | 6 |
| Gossip's machine | 6 | 7 | 10 |
| Allocation, collection and page faults | 10 | 7 | 10 |
| The spool | 6 | 4 | 3 |
| The lab's shaping and checks | 7 | 12 | 9 |

| tried | result |
| --- | --- |
| Senders' names in a table by client, for a map by name | Kept. The map took 5.2% of a receiver among 993 on 31 machines. On one machine it took 1.4% or more, and the table takes 1.2; the large fleet was not profiled again |
| The arena on huge pages, drawn for half of 48 receivers in one run | Lost: 195 samples for 179, ± 4. The machine's memory was in heavy use, and the loss lay where a page is first written |

In no other row was a part of over 2% found that could go. Much of what is left goes by the number of pieces, and the leader trades that against the wait.
