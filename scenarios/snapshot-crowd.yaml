# A hundred new depots in one region load a snapshot of 256 MiB at once, beside live ones.
name: snapshot-crowd
seed: 17
warmup: 15s
duration: 55s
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
  - {who: {role: receiver}, up_mbit: 100, down_mbit: 100}
  - {who: {role: receiver, region: east}, up_mbit: 1000} # the publisher is one of them
snapshots: {mib: 256, every: 5s, times: 1, trim: true}
load:
  clients: 16
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 1000}
events:
  - {at: 5s, do: join, region: west, count: 100}
targets:
  snapshots.core_copies: 3
  snapshots.load_ratio: 2
  end_to_end_ms.p99: 500
