# The log is trimmed to the newest snapshot every few seconds. New depots, and depots that
# return after their position is gone, must end in the same state as those that saw every command.
name: snapshots
seed: 16
warmup: 8s
duration: 45s
regions:
  east:    {cores: 3, receivers: 6}
  central: {cores: 2, receivers: 6}
  west:    {cores: 2, receivers: 6}
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [central, central], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, central], rtt: 30ms, jitter: 2ms, loss_percent: 0.01, mbit: 2000}
  - {between: [central, west], rtt: 40ms, jitter: 2ms, loss_percent: 0.01, mbit: 2000}
  - {between: [east, west], rtt: 70ms, jitter: 4ms, loss_percent: 0.05, mbit: 2000}
nodes:
  - {who: {role: core}, up_mbit: 2000, down_mbit: 2000}
  - {who: {role: receiver}, up_mbit: 300, down_mbit: 300}
snapshots: {mib: 16, every: 5s, trim: true}
load:
  clients: 16
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 4000}
events:
  - {at: 2s, do: kill, who: {role: receiver, region: central, count: 2}, for: 25s}
  - {at: 3s, do: partition, who: {role: receiver, region: west, count: 2}, for: 25s}
  - {at: 8s, do: join, region: west, count: 6}
  - {at: 12s, do: kill, who: {role: follower, count: 2}, silent: true, disk: empty, for: 7s}
  - {at: 24s, do: kill, who: {role: leader}, for: 6s}
  - {at: 33s, do: join, region: central, count: 4}
  - {at: 34s, do: kill, who: {role: receiver, region: west, count: 2}, disk: old, for: 2s}
targets:
  end_to_end_ms.p99: 500
