# Measuring the peers on the same work

The targets are stated against other systems: twice the best peer's commands a second, and a leader's crash that
costs less than etcd's second. Their figures had been taken with other tools on another day. `bench/peers` gives
all of them the same commands, faults and links in one run, and checks every delivery.

## Choices

- **Slow links by a proxy, not the lab's shaping.** The lab's needs both ends to speak its framing, which etcd and
  NATS cannot. A proxy sits in front of each server. Each system advertises one address for all callers, so the proxy
  finds a caller's region from the process that holds the socket.
- **The peers get a better client than their libraries'.** A frozen server holds a library's connection until its
  keepalive, which would measure the keepalive. A wrapper leaves after 100 ms (300 ms between regions).
- **50 receivers by default.** At 100, etcd and its watchers took 26 of the 32 cores and GossipSub 20 (p99 482 ms),
  so the timings would have measured the machine.

## What went wrong, mostly to the peers' cost

| first attempt | what it showed | now |
| --- | --- | --- |
| Resend every unanswered command every 100 ms | etcd: p99 4,944 ms through an 800 ms pause, and 32,514 repeats. JetStream's run never ended | One command probes while a client gets no answers: 941 ms and 949 repeats |
| A live watch checks the throughput run | It had 91,300 of 281,150 commands 20 s after the load | All systems are read back afterwards, etcd by a range read |
| Start timing after a fixed warm-up | JetStream's worst delivery took 6,074 ms, probably at a consumer that started late | One command must reach every receiver first: 119 ms |
| One lock around the tallies | A cluster that does nothing reached only 360,000 commands/s | Atomics: 1,240,000 |

## The first run

Commit dda184f, `go run .`, 320 s, on 32 shared AMD EPYC cores. **Other work, mostly at low priority, kept the load
average between 19 and 130**, highest during the first tables. So the rates are low for everybody: in other runs on
the busy machine etcd reached 23,550 and 35,809 and JetStream 28,914 to 31,622, against 40,000 and 42,400 measured
beforehand. Tidewater had not been tuned yet. Elections are quiet + pause + crash.

Commands/s of 1 KB, by commands in flight (all are read back afterwards)

| system    | best   | 1024   | 4096   | 16384  |
| --------- | ------ | ------ | ------ | ------ |
| etcd      | 26523  | 23783  | 26523  | 21504  |
| JetStream | 27823  | 26867  | 27823  | 26701  |
| Tidewater | 121303 | 111841 | 121303 | 112419 |

Submit to delivery in ms, 4000 commands/s to 50 receivers, no link delay

| system    | p50  | p99  | max  | copies | CPU-s/GB, servers | CPU-s/GB, the rest |
| --------- | ---- | ---- | ---- | ------ | ----------------- | ------------------ |
| etcd      | 23.6 | 69.2 | 135  | -      | 46.9              | 30.9               |
| JetStream | 15.6 | 84.9 | 119  | -      | 43.9              | 18.2               |
| GossipSub | 36.9 | 202  | 349  | 6.25   | 0.0               | 59.6               |
| Tidewater | 9.8  | 27.8 | 60.4 | 1.01   | 38.0              | 19.0               |

Leader faults, no link delay, 4000 commands/s: submit to delivery and commit gap in ms

| system              | quiet p50 | quiet p99 | quiet gap | pause p99 | pause gap | crash p99 | crash gap | elections | repeats |
| ------------------- | --------- | --------- | --------- | --------- | --------- | --------- | --------- | --------- | ------- |
| etcd                | 4.7       | 13.4      | 10.6      | 941       | 805       | 1364      | 1001      | 0+0+1     | 949     |
| etcd, 50 ms timeout | 5.6       | 13.2      | 12.5      | 107       | 56.5      | 109       | 48.3      | 0+1+1     | 192     |
| JetStream           | 9.4       | 57.3      | 26.4      | 800       | 837       | 5960      | 5813      | 0+0+1     | 5289    |
| Tidewater           | 5.8       | 10.8      | 5.5       | 28.3      | 54.3      | 24.4      | 53.7      | 0+1+1     | 0       |

Leader faults, three regions at 30/40/70 ms, 4000 commands/s: submit to delivery and commit gap in ms

| system              | quiet p50 | quiet p99 | quiet gap | pause p99 | pause gap | crash p99 | crash gap | elections | repeats |
| ------------------- | --------- | --------- | --------- | --------- | --------- | --------- | --------- | --------- | ------- |
| etcd                | 43.3      | 58.6      | 8.2       | 1023      | 841       | 1646      | 1227      | 0+0+1     | 1137    |
| etcd, 50 ms timeout | 40.1      | 60.4      | 24.8      | 672       | 282       | 362       | 197       | 0+2+1     | 248     |
| JetStream           | 61.6      | 201       | 47.8      | 900       | 844       | 5657      | 4836      | 0+0+1     | 1547    |
| Tidewater           | 51.3      | 88.8      | 9.4       | 113       | 95.4      | 108       | 87.5      | 0+1+1     | 0       |

With the lock gone from the harness (bf94887, load average about 23), Tidewater alone reached 141,958 commands/s.

## What it says

- Tidewater commits over four times what the best peer does, but half of its own target of 240,000.
- **The guess that a 50 ms timeout would wreck etcd on slow links was wrong.** In two runs it had no election in the
  quiet phase: steady delay does not space heartbeats out. The cost comes when the leader does fail. Its gaps rose
  from 48 to 79 ms on loopback to 188 to 282 ms between regions, and one of four faults took two elections. Tidewater's
  were 88 and 95 ms. Four quiet seconds without jitter or a slow disk do not show that such a timeout is safe.
- On loopback, etcd tuned low matches Tidewater's gap. Tidewater's p99 through a fault is lower, but there etcd's is
  set by the wrapper's 100 ms.
- With no fault Tidewater is not the fastest at the median: 5.8 ms against etcd's 4.7, and between regions 51 against
  40 to 43 (p99 89 against 59). The peers' leader starts next to the clients; Tidewater's places itself.
- Tidewater's cores took 7.8 CPUs for 4,000 commands/s, little less than etcd's members, which also feed 50 watches.
  In a run at 500 commands/s they took 5.2, so most of that cost is not per command.
- `regions` at 15,000 commands/s failed for both etcd setups: a watch was still 50,000 or more commands behind about
  50 s after the load. So the low timeout's cost under heavy load is not measured, and Tidewater's run at that rate
  was cut short by a time limit.
