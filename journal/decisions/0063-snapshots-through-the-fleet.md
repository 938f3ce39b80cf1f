# Snapshots through the fleet

The aim: when 100 new depots in one region load 256 MiB at once, the cores send at most three copies, the depots take at most
twice what their lines need, and live depots stay on time.

A snapshot is cut into chunks of 256 KiB, and each is signed as a block whose number lies far beyond the stream's. So gossip,
the signature checks and a subscriber's failover carry it as they are. Ticks name the newest snapshot.

All figures are from the lab, on one machine of 32 processors that other work kept 65 to 93% busy. Depots have 100 Mbit/s each way.

| design | depots, MiB | copies from the cores | slowest load, over the line's need |
| --- | --- | --- | --- |
| Each receiver reads from a core (3ee3f80) | 24, 64 | 24 | 1.09 |
| Gossip, with a core priced as for the stream (d5f65e2) | 24, 64 | 11.7 | 1.52 |
| A core adds 1 s to its price for a snapshot | 24, 64 | 2.9 | 1.69 |
| the same | 100, 256 | 3.9 | 1.52 |
| A core adds 3 s | 100, 256 | 2.5 | 1.48 |
| the same, on a seed not used before | 100, 256 | 2.0 | 1.53 |

A core has a large uplink and a path of no length, so it won half of the depots on price. That is right for the live stream,
where each hop is delay, and wrong for a snapshot, where only the rate counts. No owed delivery was late in any of these runs.

**Where it is missed.** Depots share only while they are within seconds of each other, since a relay holds at most 96 MiB. With 24
depots on 200 Mbit/s, a quarter of them on 30, the cores sent 7.8 copies of 64 MiB and the worst ratio was 2.10. Depots that
start apart take a copy each. A small snapshot misses the ratio by its fixed costs: in `snapshots.yaml`, 16 MiB take up to 1.9 s,
where the line needs 0.5 s.

**A wrong guess.** Ticks were taken to reach every receiver each second. The gossip of the time held them back while blocks flowed,
so a new depot in a busy stream waited 13 s to hear of a snapshot. The first run of `snapshots.yaml` found it, as late deliveries.
