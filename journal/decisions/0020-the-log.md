# The log: our own, and plain appends

**The problem.** Seven logs take 41 MB/s each at peak and should have room for four times that, every commit waits for a
sync, and a log may be terabytes long. Damage must be noticed, and tests must be able to cut the power.

## Libraries

| library | why not |
| --- | --- |
| hashicorp/raft-wal 0.4.0 | Its README says that it does not validate checksums on reads, leaves silent corruption to the file system, and may not notice lost files. Those are the faults that agreement must hear of |
| tidwall/wal 1.2.1 | `wal.go` has no checksum, reads a whole segment into memory, and calls `os` directly |

Both store a list of numbered entries. Here a block should point into batches that were written before it, or every
command is written twice.

## How to lay out the file

Seven writers on one ext4 disk (no journal) of a 32-core AMD EPYC virtual machine, write and `fdatasync`, two runs of
1.5 s each. The program is in commit e3fbb5d, and was removed in the next.

| layout | 40 KiB each ms: p50, ms | 400 KiB flat out: p50, ms | p99, ms | MB/s for each writer |
| --- | --- | --- | --- | --- |
| append | 0.60, 0.55 | 1.74, 1.64 | 4.2, 4.5 | 210, 224 |
| `fallocate` first | 0.52, 0.56 | 1.43, 1.50 | 3.5, 3.6 | 252, 236 |
| fill with zeros first | 0.38, 0.49 | 1.15, 0.94 | 2.6, 1.8 | 179, 179 |
| `O_DIRECT` | 0.50, 0.58 | 1.46, 1.61 | 2.9, 3.5 | 269, 242 |
| append, and evict old pages | 0.58, 0.57 | 1.30, 1.49 | 2.3, 3.0 | 307, 264 |

Zeros give the quickest sync, by 0.1 to 0.2 ms at peak, but write everything twice, need a goroutine to stay ahead, and
had the worst single waits (35 and 136 ms). `O_DIRECT` needs aligned copies, and makes every reader of recent blocks go
to the disk. Plain appends that evict old pages were the fastest in bulk and keep the file's length meaningful, so the
log does that. It leaves three full segments cached for lagging readers.

**A wrong guess:** that preallocation would halve the wait. It saves a journal commit, and this disk has no journal, so
the choice deserves another look on one that has.

## Segments that stand alone

A segment opens with a copy of all that is in force. That costs a few MB for each 128 MiB, and in return a start reads a
bounded amount, trimming removes whole files, and no block points into another file. The cores' segment sizes differ, so
they do not all pay for a new file at the same moment.

## The log as built

`go test ./internal/store -run '^$' -bench .`, on the same machine while other work kept its load at 59 to 97:

| | result |
| --- | --- |
| Seven logs, 400 KiB a sync, five runs | 157 to 219 MB/s each; p50 1.8 to 2.5 ms, p99 3.5 to 4.9 ms |
| Reading 20 GB back, checksums included, one reader, one run | 399 MB/s |
| Opening that log | 247 ms, before the start also read 128 MiB ahead of the checkpoint (see 22-simulator.md) |

The aim was 250 MB/s each. The bare loop met it on an idle machine; the log missed it on a busy one, at about four times peak.

A start first copied every batch of the last segment, and took a new buffer for each block that it checked. It now reads
only the batches that accepts still name: `BenchmarkOpenAndRead` with 830 blocks and two threads went from 67-86 ms to
16-23 ms, in five runs each.

**Left open.** The list of segments takes 32 bytes for each, and the whole folder is listed at each trim, and once a
segment for retention by age.
