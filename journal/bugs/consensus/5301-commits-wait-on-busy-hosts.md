# Commands waited for seconds before their commit on busy hosts

**Problem.** On a host with 12 to 21% stolen, `hubs.yaml` had many changes of leader, and waits of 4 to 51 s before the commit.
I staged it by stopping each core for 300 ms in 2 s, and logged each core's plan twice a second. The p99 was 8 s, with 85% of the time left.

**What the trace showed.**

- **The changes of leader are not the cause.** All were for a silent leader, who had in fact stopped. No commit gap was over 353 ms.
- **Waits for a processor gave links prices,** of 10 to 30 ms on a merely busy machine, and 313 ms for 20 s after one stall. All sites then shared one copy, so a stalled
  core held up its neighbors, cores called their uplinks full, and the throttle was on all the time.
- **The throttle took slow commits for queues.** Its window grew eight times as slowly, and starts at 32 KiB after a core was late. One core's took 2.5 s from 42 to 103 KiB.
- **A core kept 250 ms of commands open.** Once commits take longer, the rate falls, and the window with it, down to 4 MiB. At 400 ms that is 10 MB/s, less than the busiest
  core's clients send, however idle the processors are.

With the cores confined to two processors, they committed 27 MB/s of 43, and the waits of 13 s were mostly arithmetic. `fleet-night.yaml`, whose cores get 0.13 of a
processor each, is probably such a case. It was not run.

**Fix.** `agree/host.go` takes four of the core's own host delays, or the sender's repeated pause, off a link's queue. Twice the longest of those is added to the
throttle's target, to the queue that slows its growth, and to the time that a core keeps open.

| p99 of the commit, ms, on real cores that stall | before | after |
| --- | --- | --- |
| In turn, on eight processors that were 90% busy | 14,418, 18,219, 4,981 | 5,669, 2,933, 2,490 |
| Commands of 8 KiB on a busy machine, with only this switched | 578, 1,188 | 639, 1,114 |

The first row has the changes of journal 5300 too. Single runs on a busy machine, of 2,327 ms without any change: no prices at all 1,589; a second open 3,506; no throttle 2,753;
both of the last 1,188. So neither limit alone was the cause, if those runs say anything.

**Wrong guess.** I thought that a sender's stall shifts its clock, and so looks like a queue. Its stamps go by a clock that runs on.

**Left.** Waits of 2 to 6 s remain where the cores also lack the time to make up a stall. A thin link from a core that stalls gets its price only for a queue longer than those stalls.
