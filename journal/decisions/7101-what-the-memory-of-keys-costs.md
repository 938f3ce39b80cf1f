# What the memory of keys costs

Conditions need the latest index of each key among 262,144 commands, on every core, whether or not anybody sends one.
Plain commands may lose at most 3% of their rate or p99. With distinct keys the table grows from some bytes to 2.4 MB, and its file has it twice.

## The agreement loop

An earlier trial had a ring and a Go map, and copied the ring for each checkpoint. It added about 0.8 µs to a command. Now:

- The hash table's chains lead from newer commands to older ones, and end at the floor. So nothing is deleted when a command leaves the window, and
  a condition looks only at commands since its position. A random seed picks the chain, or a client could fill one. No verdict depends on it.
- A key's hash is written once, into pages of 1,024. A checkpoint shares the pages and copies 32 KB of bits, and is encoded beside the loop.

These two were not measured apart. `BenchmarkKeys`, commands of 1 KB, six runs on an idle AMD EPYC:

| keys | µs a command | the loop's pause at a checkpoint, µs | encoding, ms | table, MB |
|---|---|---|---|---|
| none | 0.37–0.48 | 10–39 | 0.04–0.14 | 0.03 |
| 10,000 | 0.56–0.71 | 40–56 | 0.16–0.22 | 0.12 |
| all distinct | 0.64–0.77 | 24–38 | 10–14 | 2.4 |
| all distinct, each with a condition on three | 0.80–0.91 | 24–36 | 8–13 | 2.4 |

So keys add 0.3 µs, which is 1.2% of a processor at 40,000 a second. About 0.1 µs of that is SHA-256. It stays on the loop: a hash in the batch would
add 8 bytes to every command, and a core that installs a block would still have to compute it.

## The disk

The guess was that this settled it. It did not: all cores write the checkpoint at the same block, and the log's syncs wait behind it.

`tidewater dev --cores 3 --receivers 1` on one disk and 32 processors, and `tidewater bench --rate 40000 --duration 13s` with a full window. The bench was
edited to give each command a random key. Commit p99 in ms, the four builds in turn:

| build | five runs | median | |
|---|---|---|---|
| without the memory (650a6c49) | 6.82, 6.69, 5.95, 5.70, 5.98 | 5.98 | |
| one write and one sync (1e73f8c4) | 6.59, 7.58, 6.66, 6.50, 6.43 | 6.59 | +10% |
| that, with a checkpoint every 256 MiB instead of 64 | 6.50, 6.18, 5.82, 6.18, 5.89 | 6.18 | +3% |
| that, with a sync after every 256 KiB instead | 6.59, 6.37, 6.08, 6.08, 5.95 | 6.08 | +2% |

The last two both lie within the first one's range, which is wider than 3%. So a loss of that size cannot be ruled out, but the means are equal: 6.23 and 6.21.
The steps were chosen, since rarer checkpoints make a restart replay four times as much. There are at most 20, so that a slow disk
does not take minutes over the largest table.

With `--rate 0` for 5 s, on a busier host, the first build committed 205, 277, 286, 312 and 324 thousand a second, and the second 293, 298, 299, 302 and 326.

## Spacing

A checkpoint comes after 256 bytes of stream for each remembered key, so at most 64 MiB for the keys, and adds up to 7% to the writes. While the log is being given up
it comes after 32. The trails are not counted: that would hold back every idle cluster's release by 32 blocks.
