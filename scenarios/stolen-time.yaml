# A calm peak that takes about seven processors. For 15 s the nodes get four, so deliveries are late: no protocol has the time.
# What counts is that no node takes its line for narrower than it is, and that the fleet is soon level again.
# Run it on eight processors or more, with --data in memory.
name: stolen-time
seed: 3
warmup: 3s
duration: 30s
regions:
  east:    {cores: 1, receivers: 11}
  central: {cores: 1, receivers: 11}
  west:    {cores: 1, receivers: 11}
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [central, central], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, central], rtt: 30ms, jitter: 2ms, loss_percent: 0.01, mbit: 2000}
  - {between: [central, west], rtt: 40ms, jitter: 2ms, loss_percent: 0.01, mbit: 2000}
  - {between: [east, west], rtt: 70ms, jitter: 4ms, loss_percent: 0.05, mbit: 2000}
nodes:
  - {who: {role: core}, up_mbit: 2000, down_mbit: 2000}
  - {who: {role: receiver}, up_mbit: 1000, down_mbit: 1000}
  - {who: {role: receiver, share: 0.2}, up_mbit: 50}
load:
  clients: 16
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 40000}
events:
  - {at: 1s, do: slow_host, who: {role: any}, processors: 4, for: 15s}
