# Fewer writes for subscribers, and fewer threads for receivers

**Problem.** Ten gRPC subscribers at the peak took 1.2 processors of a receiver, for a target of 1.0. Their responses were [shared already](5500-a-crowd-of-readers-at-one-node.md).
By the profile, 36% was left in socket writes: a frame of HTTP/2 has 16,393 bytes, which TLS cuts into two records, each with a system call.

**Method.** `bench/hub --depots 1 --subscribers 10`, with the core, the load and the readers on the same five processors. The hypervisor withheld between 0 and 70% of their time, changing by the
minute, and there were no hardware counters. So the figures are the receiver's CPU-s for each GB that it sent, in turn.

## Gathering

**Invariant.** No record waits over 5 ms, and a reader whose window makes it wait pays that at most twice a second.

| option, at 25,000 commands a second | three runs; the first had half of its time stolen | |
|---|---|---|
| As it was | 4.32, 3.78, 3.81 | |
| Writes of 16,375 bytes, so that a frame is one record | 4.76, 3.37, 3.78 | No clear gain |
| One system call for each 32 KiB | 3.32, 2.98, 3.39 | Kept for slow readers, small windows and HTTP/1.1 |
| One for all that waits | 3.28, 3.00, 2.89 | Kept for fast readers, up to 128 KiB. This row's first run had only 4% stolen |

HTTP/2 does not tell a writer that the window is closed. The peer may then wait for the very records that are held, so a timer ends each gathering.
**My first version met that timer again and again** with a window of 8 KiB: in virtual time, 100 blocks waited 2,344 ms in all, where they had waited 349. Now a size that has met it rests for a second.
The timer ends the gathering, and does not only flush, or one stalled call would delay all others on its connection. The lock is a channel, since a mutex that is held in a blocked write stops virtual time.

| ten subscribers at 40,000 a second | processors | p50, ms | stolen, % |
|---|---|---|---|
| Before | 1.23, 1.28, 1.16 | 8.9, 11.0, 10.6 | 0, 5, 0 |
| Gathering | 1.02, 1.11, 0.91 | 7.8, 19.7, 6.7 | 0, 12, 0 |
| And fitted threads | 0.98, 0.99, 1.04 | 7.5, 7.9, 8.6 | 0, 1, 0 |

So gathering saves 13 to 22%, and the target is just met in two runs of three. A reader whose socket blocks now pins up to 129 KiB more, or 33 if it is slow.

## Threads

`tidewater receiver` looks at its processor time four times a second, and sets `GOMAXPROCS`. An embedded receiver does not, since the process is its application's.

- **All threads come back at once.** By doublings, a hub on 32 processors would need over a second.
- **Processor time alone is not enough.** A process that the machine starves seems idle. So a wait of 20 ms behind its own goroutines also counts. A late timer does not: that would give up the saving on every busy host.
- **Cores keep their threads.** With few, a sync holds up the others until the runtime's monitor steps in. That was reasoned, and not measured.
- The relay remembers the first `GOMAXPROCS`, or a hub would size itself by one thread after a change of epoch.

| CPU-s/GB; 46 to 67% stolen throughout | five threads | fitted |
|---|---|---|
| One subscriber at 4,000 a second, side by side | 16.4, 11.3, 9.8 | 11.8, 10.7, 9.1 |
| Its p50, ms | 91, 101, 88 | 86, 91, 91 |
| Its p99, ms | 108, 144, 116 | 124, 116, 153 |
| No subscriber at 4,000, in turn | 74, 50, 47 | 31, 35, 31 |
| One subscriber at 40,000, in turn. The load fell behind | 7.4, 7.3, 6.8, 9.0, 5.3, 8.1 | 6.6, 8.9, 5.7, 7.0, 8.5, 7.6 |

It gains 6 to 28% side by side on a light stream. With ten subscribers it gains nothing, and the last row says nothing. No run with few subscribers had a calm machine.
