# The leader fails twice, soon after three cores have returned over a long link that loses packets.
name: takeover-after-a-return
seed: 911
warmup: 4s
duration: 24s
regions:
  home: {cores: 4, receivers: 4}
  far: {cores: 3, receivers: 8}
links:
  - {between: [home, home], rtt: 2ms}
  - {between: [far, far], rtt: 2ms}
  - {between: [home, far], rtt: 120ms, jitter: 20ms, loss_percent: 0.3, mbit: 100}
nodes:
  - {who: {role: core}, up_mbit: 2000, down_mbit: 2000}
  - {who: {role: receiver}, up_mbit: 1000, down_mbit: 1000}
  - {who: {role: receiver, share: 0.2}, up_mbit: 50}
load:
  clients: 64
  skew: 1.1
  sizes: [{bytes: 1024, share: 1}]
  rate:
    - {at: 0s, per_s: 2500}
events:
  - {at: 1s, do: kill, who: {role: core, region: far}, for: 7s}
  - {at: 14s, do: kill, who: {role: leader}, silent: true, for: 4s}
  - {at: 21s, do: pause, who: {role: leader}, for: 2s}
