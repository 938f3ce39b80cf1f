# At the peak, dispatch commands turn into random bytes for 10 s: a step to four times the bytes on every line.
name: stops-packing
seed: 54
warmup: 15s
duration: 30s
regions:
  east:    {cores: 3, receivers: 34}
  central: {cores: 2, receivers: 33}
  west:    {cores: 2, receivers: 33}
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
  clients: 64
  skew: 1.1
  commands: dispatch
  rate:
    - {at: 0s, per_s: 40000}
    - {at: 10s, per_s: 40000, random: true}
    - {at: 20s, per_s: 40000}
