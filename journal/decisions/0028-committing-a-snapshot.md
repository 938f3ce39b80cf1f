# Committing a snapshot

A snapshot must be as durable as a command, be named by its hash, and belong to one history.

| option | for | against |
| --- | --- | --- |
| The bytes as commands | Nothing new to store | 4 GiB would go to every receiver, hold up the stream, and be trimmed with it |
| The hash as an entry in the log, the bytes beside it | The cores agree which of two is newer | The sequencer's state follows from the blocks alone, so headers, checkpoints and catch-up would all carry it. The bytes still need a protocol of their own |
| The bytes on a majority, and then a record of the hash on a majority | Agreement is untouched | Two snapshots at one index can both be acknowledged |

The third was built; the others were only reasoned about. A snapshot speaks of commands that are committed already, so it
needs no place in the order. The highest index wins, and the hash breaks a tie between two that are equally true.

Both steps are needed. With only the first, a core could serve, and trim up to, a snapshot that no majority has. With only the
second, a majority could name bytes that one disk holds.

**The history.** The commit file names the log's id, which changes with every format, restore or emptied folder. `restore`
writes it anew, and files that an operator leaves behind do not count. Naming the epoch would not do: a restored log has
none until the cores have founded it. A core commits a snapshot only once its own log reaches it, so a backup never holds a
state that includes commands which the backup lacks.

**Lost disks.** A core votes again without waiting for gigabytes, but is not `ready` until it has the snapshot. A fetch goes on
at the chunk where a peer failed, so three cores that are each damaged in another place mend each other.

**Cost.** Three cores and a receiver on one busy machine, with `tidewater publish` and `tail`:

| size | publish | load from a core into a file |
| --- | --- | --- |
| 3 bytes | 44 ms | 42 ms, through the receiver |
| 256 MiB | 2.7 s | 1.1 s |
| 4 GiB | 64 s | 29 s |

No node's memory passed 52 MiB.

**What is left.** The core that takes a snapshot sends all six copies, and does not pace them. With cores on 400 Mbit/s and 4,000
commands a second, 128 MiB took 22 s, and meanwhile the p99 of commits rose from 62 to 92 ms.
