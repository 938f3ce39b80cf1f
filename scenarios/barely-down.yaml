# Half of the receivers' downlinks carry the stream with a tenth to spare, while relays and the leader die.
name: barely-down
seed: 145
warmup: 4s
duration: 24s
regions:
  east: {cores: 3, receivers: 6}
  central: {cores: 2, receivers: 6}
  west: {cores: 2, receivers: 6}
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
  clients: 32
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 5000}
events:
  - {at: 3s, do: node, who: {role: receiver, share: 0.5}, down_mbit: 46, for: 18s}
  - {at: 8s, do: kill, who: {role: receiver, count: 3, pick: busiest}, silent: true}
  - {at: 14s, do: kill, who: {role: leader}, silent: true}
