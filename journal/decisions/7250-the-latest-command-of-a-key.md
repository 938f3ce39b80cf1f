# The latest command of a key

Nothing answered "what is route X now?" unless a program kept a state of its own, with snapshots. Conditions need that answer, and a position
that belongs to it. The target was 40,000 commands of 1 KB a second over a million keys, in 300 MiB.

All figures are from three processors of a machine that others loaded heavily, with up to half the time stolen. Data does not compress.
Each is a single run, so only large differences count.

## Which database

A million keys were written once, and then for 15 s as fast as possible. bbolt committed 4,000 commands at a time, with its syncs. Pebble took
200, without a log. bbolt did not finish its million in the 25 s allowed, so it ran on fewer keys.

| | commands a second: even keys | Zipf | most memory, MiB | a read, µs |
|---|---|---|---|---|
| bbolt 1.5.1 | 24,000 | 42,000 | 890 to 1,590, mostly its map of the file | 2 to 4 |
| **Pebble 2.1.7** | 89,000 | 143,000 | 245 to 260 | 70 to 90, during compactions |
| Pebble, with values in files of their own | 113,000 | not run | 267 | 100 |

bbolt misses the rate even with commits of 100 ms, which each current read would wait for. Separate values are marked experimental, and were left out.
Pebble costs 18 more modules, none of which the public packages import, and a first build with cgo takes a minute longer. It builds for linux/arm.

The store alone, for 10 s or a million commands:

| settings | commands a second | processor, µs each | writes stalled |
|---|---|---|---|
| Compact at 4 flushes, blocks of 4 KiB | 100,000 | 23 | 4.3 s |
| The same without a log | 126,000 | 18 | 5.5 s |
| **Compact at 16 flushes, blocks of 16 KiB, one file a flush** | 162,000 | 15 | 0.4 s |
| That with memory tables of 16 MiB, not 8 | 169,000 | 14 | 0.5 s |
| That without a log | 219,000 | 11 | 1.8 s |

The three changes of the chosen row were not measured apart. The stream could stand in for Pebble's log. But then only a flush makes the position
durable, and on a quiet view frequent small flushes would each cause a large compaction. So the log stays, and is synced once a second.

## The whole receiver

`bench/latest`, with one core, the receiver and the load on the same three processors: 1.8 million commands, and then every key checked.

| folder | keys | commands a second | a current Get meanwhile: median, p99 | most memory, MiB: under load, after List and Get |
|---|---|---|---|---|
| In memory | even | 40,000 | 6 ms, 0.24 s | 254, 264 |
| In memory | Zipf | 35,500, which is all that the core committed | 6 ms, 0.66 s | 258, 272 |
| A shared disk, with a cache of 40 MiB | even | 39,400 | 0.24 s, 5.4 s | 295, 302 |

On that disk the view fell 5 s behind, while the receiver wrote 200 MB a second and used 0.9 processors. Three earlier settings fell further behind,
and a retention of 7 s overtook them in three runs of four. About 100 MiB of the memory are the relay's blocks, and 43 the program's pages.

## What failed

- **Recovering from Pebble's panic** when its log cannot be written. The test ended with "unlock of unlocked mutex", which nothing recovers.
  Now Pebble never sees the error: the write waits and is repeated, and a failed sync waits for good.
- **A worker without an id.** The roster takes one that drops keys for several, and a retention then keeps everything.

## Smaller choices

- **A listing's position is the first page's.** A snapshot of the database for each listing would make all pages exact. But it pins files for callers
  who have gone, and must expire. Leaving out newer commands would say that a key has none.
- **A page is bound to one run of the replica,** not to the folder. A crash can take a view back, and a restore can then lead it past the same index in another history.
- **A view is whole once it has caught up,** and stays so across restarts. So local reads work after a restart in an outage, and a half-built view says nothing.
- **Each batch adds 1 to a sum.** Pebble replays whichever logs it finds, so one that is missing before another would leave a hole under a right position.
- **One line of snapshots for all prefixes,** each naming its own. A line for each set of prefixes would use up the 16, need a right for each, and leave a line that
  holds the log at every change of flags. And a depot's narrow view could not find the wide one's. The price is that publishers need all prefixes, or a name of their own.
- **The view is a named worker,** so that a retention waits for it where no snapshot exists. The price is that a view which can never be whole holds the retention too,
  until the disks are tight or it is retired.
- **Publishing streams from the database.** `Replica.Publish` would put a gigabyte in `TMPDIR`, which is often memory, and needs a registered client.
