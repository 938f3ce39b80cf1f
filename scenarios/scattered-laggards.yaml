# Ten groups of 20 among 993 receivers return at once, each from another place. It is for the simulator, with --block-kib 256.
name: scattered-laggards
seed: 4
warmup: 5s
duration: 70s
regions:
  east:    {cores: 3, receivers: 331}
  central: {cores: 2, receivers: 331}
  west:    {cores: 2, receivers: 331}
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
  clients: 256
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 40000}
events:
  - {at: 0s, do: pause, who: {role: receiver, count: 20}, for: 22s}
  - {at: 2s, do: pause, who: {role: receiver, count: 20}, for: 20s}
  - {at: 4s, do: pause, who: {role: receiver, count: 20}, for: 18s}
  - {at: 6s, do: pause, who: {role: receiver, count: 20}, for: 16s}
  - {at: 8s, do: pause, who: {role: receiver, count: 20}, for: 14s}
  - {at: 10s, do: pause, who: {role: receiver, count: 20}, for: 12s}
  - {at: 12s, do: pause, who: {role: receiver, count: 20}, for: 10s}
  - {at: 14s, do: pause, who: {role: receiver, count: 20}, for: 8s}
  - {at: 16s, do: pause, who: {role: receiver, count: 20}, for: 6s}
  - {at: 18s, do: pause, who: {role: receiver, count: 20}, for: 4s}
