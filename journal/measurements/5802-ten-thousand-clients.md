# Ten thousand clients

`bench/crowd`, in a network namespace, with logs in memory. The v0.5.0 runs have its cores and its client library. Every run had three
processors of a machine whose load was 120 to 290, so **compare the columns, and do not take the times for a fleet's.** Times are in ms unless marked.

## 2,500 clients dial three cores that share one processor

`--cores 3 --cores-on 29 --clients 2500`, with the clients on two other processors. The last two runs of each were in turn.

| | now | v0.5.0 |
| --- | --- | --- |
| Until all are in, s | 11.4, 11.8, 12.4 | 43.4, 96.6, 40.2 |
| An earlier client's commits meanwhile, median | 11, 12, 12 | 6, 135, 430 |
| Its worst | 157, 323, 381 | 27480, 22783, 10054 |
| An operator's calls to all cores, worst | 251, 218, 311 | over 5000 |
| Those that failed | none of 139 | 31 of 44 |

A commit took 1 ms before the crowd came, so the storm still shows. Each core may give half of a processor to handshakes, and three share this one.

## 10,000 clients and seven cores

The cores have two processors, and the clients two, one of which is the same. The clients then submit for 20 s, the busiest 15% of all, and
the leader is killed after 10 s. `--rate 1000` comes to about 1,400 a second, since each client sends one command at least.

| | now | v0.5.0 |
| --- | --- | --- |
| Until all are in, s | 81, 86 | not after 120, when its clients gave up |
| An earlier client's worst commit meanwhile | 1020, 656 | 100635 |
| An operator's calls that failed | none of 216 | 25 of 29 |
| The cores' sockets | 21,021, 21,018 | |
| A core's most memory, MiB | 268, 271 | |
| p99 of commits before the crash | 429, 629 | |
| p99 through and after it; the worst | 1429, 1835; 2111, 3479 | |
| Acknowledged commands in the stream, once and in order | all 27,795, all 27,647 | |

At `--rate 4000`, a few changes earlier, the processors were overloaded: a p99 of 5.5 s after the crash, and all 84,871 commands right.

## Busy clients fail over as before

storm.yaml does not fit three processors. This is its network and its two faults of the leader, with 3 receivers, 3,000 commands a second
and 14 s. With 12 clients each is about as busy as storm's least. "Before" is the same tree without these changes, run in turn.

| | now | before |
| --- | --- | --- |
| p99 of commits | 89, 91, 104 | 88, 90, 92 |
| The worst commit | 136, 145, 178 | 145, 151, 154 |
| p99 from submit to delivery | 90, 93, 110 | 90, 90, 93 |
| The same during faults | 110, 166, 156 | 117, 101, 108 |

The third run of "now" was slow before any fault too. The last row is worse in two runs, and in the second the commits do not explain it.
The rests between handshakes may have slowed receivers that dialed anew, so a few handshakes now pass without one. That was not timed again.

## 800 submits of 1 MB at once

A core had been seen at 1,213 MiB. One name's submits to three cores did not repeat that: 739 MiB as JSON, 749 over gRPC with a connection
each, 815 from Go clients, and 905 to 972 over one shared connection, which may overdraw. To copy a large command only once the
client has room for it gained nothing (778, 747 and 961 for the last three), and was not kept. Several names on shared connections were not tried.
