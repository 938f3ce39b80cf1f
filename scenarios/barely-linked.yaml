# The load starts at once, and a region is later cut off, over a link that carries 1.4 copies of the stream.
name: barely-linked
seed: 7
warmup: 4s
duration: 14s
regions:
  a: {cores: 4, receivers: 5}
  b: {cores: 3, receivers: 5}
links:
  - {between: [a, a], rtt: 1ms}
  - {between: [b, b], rtt: 1ms}
  - {between: [a, b], rtt: 60ms, mbit: 45}
nodes:
  - {who: {role: core}, up_mbit: 2000, down_mbit: 2000}
  - {who: {role: receiver}, up_mbit: 1000, down_mbit: 1000}
  - {who: {role: receiver, share: 0.2}, up_mbit: 50}
load:
  clients: 32
  regions: [a]
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 4000}
events:
  - {at: 3s, do: partition, who: {role: any, region: b}, for: 1s}
