# Reading blocks that nobody asks for

**The problem.** A start checks only the end of the log, and a read checks only its own block. With the default of
keeping everything, most blocks are never read again, so damage could gather on one core after another until no good
copy was left.

| option | why not, or why |
| --- | --- |
| Tell operators to run `verify` | It needs a stopped core or a backup, and is no default |
| Read at a fixed rate | Too slow for a large log, or too much for a weak disk |
| **Rest 100 times as long as each read took** | Takes the same share of any disk, and slows down by itself when the disk is busy |

A pass starts at a random block, so restarts do not keep a long log's far end from being read, and the next one follows
a day later. It reads through the same path as a subscriber, so it needs no repair code of its own.

**Evidence.** Three places were overwritten in the oldest full segment of a 604 MB log, in a `dev` cluster of three
cores. After a restart the core found them within 13 s, and `verify` then passed. That was about 20 MB/s, from the page
cache, in one run. At that rate a day of peak load takes two days to read, so a log that is never trimmed is checked
ever more slowly.

**What it changed elsewhere.** Repairs went lowest block first. One block that no core could supply would then have held
up all others for good, which mattered little while only readers found damage. They now go in any order.

**Left open.** A block that is still in the page cache is checked there, not on the disk.
