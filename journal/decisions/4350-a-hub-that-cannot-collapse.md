# A hub that cannot collapse

Journal 4640 has since confined all this to nodes with neighbors that cannot be dialed. The figures are of commit 5d3ea837.

**Problem.** On a firm's network most depots can only dial out, and a few receivers must feed hundreds each. v0.5.0 keeps
128 links at most. With 120 depots on two processors, a real hub fell 5 to 8 s behind as the load rose to the peak and
stayed there, sending 30 to 70 MB/s of the 1,290 needed. With 300 depots, some got nothing.

**Invariant.** The work for a piece is that for the children who get it, and every limit follows from the node's line,
processors and open files.

## What each change gains

Real figures are of `bench/hub`, and the others are simulated. The changes were added in this order, so each row
has those above it. Only the rows with a "before" were measured by themselves.

| change | before | after |
| --- | --- | --- |
| Feeds that cannot send are parked, and the rest wait in a heap (`serve.go`). The load, the unacknowledged bytes and the children that meet a queue are running sums | Each piece scanned all feeds, and each feed scanned them again | The policy is asked under 10 times for each piece, with 4 children and with 100. Two tests of gossip gave the same results on 80 seeds |
| Links by processors and files. Depots' idle links stay. Shares by the load around. Cores aim for two copies beside a hub | hubs.yaml: p99 130 ms, a core sends 8.3 copies, 307 dials for each node | 85 ms, 3.5 copies, 22 dials |
| A train goes to up to 256 neighbors | fleet-hubs-night: hubs of 10 Gbit/s rated at 75 to 880 Mbit/s; p99 766 ms around a hub's death | 1,750 to 2,800 Mbit/s; 94 ms |
| A depot with fewer than three relays asks for more | hubs.yaml: 358 ms at p99 after a fault | 86 ms, together with the row above |
| Hubs tell the cores how far apart blocks must be | Real, 4,000 commands a second: a lone core cuts 300 blocks a second, which would take 2.7 processors for 300 depots | 73 blocks, 0.9 processors |
| A writer's wait for a processor is taken off a piece's time | Real, 10 depots on a busy machine: the estimate fell from 126 to 19 MB/s in a calm stream | Shown by a unit test only |
| A depot imports only if its parent says that it is overloaded, and later than a hub would. A hub avoids depots as parents | 12 late draws of a firm | 10, without the last rule, which was not measured |

Together, after a pause of 0.8 s, on two processors: 300 depots at 4,000 commands a second waited 832, 876 and 868 ms at worst, in 105 to
108 MB. 120 at 40,000 waited 868 and 835 ms, in 128 and 138 MB. v0.5.0 never fed the 300, and took 3.2 to 12.4 s with the 120.
Before the last two rows and the newcomers of journal 4351, fleet-hubs had nobody late, and a p99 of 128 ms with 2,500 receivers and 166 with 10,000.

## Options

- **One scan for each round,** as the study's patch has it, gives each feed a turn, where a child has one for all its bulk.
  A heap whose keys are mended when they come to the top keeps the old order.
- **Only lifting the cap of 32 lanes** leaves a hub's share at about half of its load, by arithmetic: it knows all the other
  hubs nearby, but only its own depots. So the share is its part of what they all say that they feed.
- **No cap at all on a receiver's share** would also make hubs in fleets that need none. It stays 32 lanes, or two for each
  neighbor that is weak or cannot be dialed.
- **Timing a hub against other hubs** fails for the last one of a zone.
- **The run queue as the sign of slowness** cost 3% in the study's simulation, and is sampled too seldom for a burst. The
  transport knows exactly how long a frame waited for its writer.
- **Measuring the processors' limit** would count an application in the same process, and could feed back. It is a fixed
  cost for each piece and byte instead: 30 µs and 0.4 ns predict 1.2 processors at the peak, and 0.95 to 1.1 were measured.

## Wrong guesses

The first real runs at the peak lost half a second each second, and I blamed packing, then the size of pieces. The hub was
sending all 1,290 MB/s. It was the benchmark: 120 readers in one process could not unpack that much. Now twelve read.

## Left

- A hub's estimate is a lower bound, and still sinks to its trains' figure while the stream pauses.
- Of the first 100 draws of a firm (`fleetsim --firm`), 18 were late before the last row. Most of those that I read have no named
  zones, a thin link between regions, or a cold start at the peak. In draw 4 a depot never caught up.
- Depots that wait at a hub for the first command of an empty log took 3 s to start in the benchmark. In one run of six, some had
  nothing after 10 s. Not traced.
- A crowd that restarts on busy hosts put its cores 1,852 and 455 ms behind on two seeds of eight. v0.5.0's worst was 164. A node
  that remembered having been reached would restart as it did before, which was not tried.
