# A crowd of readers at one node

**Problem.** On one processor, 250 subscribers of 500 small commands a second made a Go reader 11 s late. 100 readers of 256 prefixes each made one 3 s late,
and 11.8 s on a busy machine. 250 stalled readers took a receiver to 331 MiB.

**Invariant.** A reader that is behind costs less for each block than one that is on time, and nothing whose cost a reader chooses runs under the relay's mutex.

## Writes

Each block cost each reader one write, however far behind it was. 125,000 writes a second do not fit a processor, so the backlog only grew.

| option | result |
|---|---|
| Merge blocks into one response | Not built. A response has one proof, and callers store it with any of its commands |
| Keep the responses, and write all that are at hand together | Built. By itself it helps only once the processor is full: in virtual time, 75,000 responses still took 75,000 writes. A full processor also delays relaying |
| Also share 10,000 writes a second among readers that have caught up | Built. The same responses take under a quarter of the writes. Few readers never wait, and 512 wait 50 ms |

The budget is fixed, and not a share of the processors: on a large machine, 125,000 writes a second would only waste four of them. A write of 64 KiB or more needs no turn.

Readers that are 25 ms apart would each have decompressed every block, since only the last four joined blocks were shared. Now 512 are, or 4 MiB.
The machine found a reader by a linear search for each block, which was quadratic under the mutex. It has a map.

At ten times the commands, the crowd was again 7 s late, and the Go reader 13 s. Each reader encoded each command, and one that never had to wait kept the processor for
Go's slice of 10 ms, which makes a round of 2.5 s. Now the first reader of a block encodes it into a ring of 4 MiB, from which the others copy, and a reader yields after each full write.
The two were measured only together.

## Keys

Every listed key was compared with every prefix of every reader, twice, and under the mutex.

- One index of all readers' prefixes would make that independent of the readers. Not built: a poller would change it with each call, and a reader whose key is in
  a block goes through that block's commands anyway.
- A `Selection` is sorted, and so is a block's list. Each key is bisected from where the last ended: 14 µs for 150 keys among 256 interleaved prefixes, on a busy machine.
- A reader checks its blocks on its own goroutine. The check that wakes a reader at once runs on one goroutine of the relay. If that falls behind it drops
  blocks, and the readers find them within 50 ms.

## Memory

A stalled reader held a page of 1,024 messages, Connect's buffer and its block. The first 16 MiB stayed in memory for good, so that 16 stalled readers sent every
healthy one through a temporary file. Now a response is copied into parts of 32 KiB, without a wait, and the block is let go. Past 8 MiB, the parts that have waited
longest move to a file. Large responses are made four at a time.

The parts also mend the Python reader behind 1 Mbit/s. It allows frames of megabytes, and the answer to its ping waited behind a whole command.
At 100 kbit/s that was not enough: the node's own ping waited behind the 256 KiB that the kernel holds, and it hung up. So the kernel now holds 16 KiB for a
subscriber that takes under 512 KiB a second.

A soft limit for Go's collector was weighed and dropped: a hub's or a crowd's live heap can pass any fixed one, and then the collector takes half the processor.

## Numbers

The receiver had one processor of a busy machine. Each row is one run, and gives the worst wait of an unrelated Go reader.

| readers | commands a second | before | after | the receiver's processor |
|---|---|---|---|---|
| 250 of all | 500 of 200 B | 11 s | 0.48 s | 0.37 |
| 250 of all | 5,000 of 200 B | not run | 0.38 s | 0.80 |
| 250 of all | 15,000 of 200 B | not run | 6.5 s | Full. That is 750 MB/s, and the Go reader takes as much as any |
| 100 of 256 prefixes | 4,000 of 1 KB | 11.8 s | 0.11 s | 0.43 |
| 100 of 256 prefixes | 40,000 of 200 B | not run | 0.32 s | 0.53 |
| 250 of 256 prefixes | 4,000 of 1 KB | not run | 0.67 s | 0.59 |

| 250 stalled readers of a backlog, MiB at most | before | after |
|---|---|---|
| gRPC, commands of 1 KB | 249 | 207 |
| JSON, commands of 1 MB | 273 | 204 |

One reader that catches up takes 163 MiB, most of it the relay's arena. **So the manual's 200 MiB is still missed,** by up to 7 MiB in these runs, and by 37 with 250 Go `Subscriber`s.
A stalled reader keeps about 100 KB in a part, HTTP/2's frame and stacks, which the collector doubles. Moving all slow readers' parts to files, down to 1 MiB, gained nothing: 206, 207 and 235 MiB.
Parts outside Go's heap would save about 15 MiB, but HTTP/2 may read one after a reset has ended its write.

Beside 250 readers of a backlog that fill the processor, a Go reader of a light stream waited at worst 5.1, 10.3 and 5.2 s before, and 0.22, 0.18 and 0.75 s after, in turn.
The crowd got 5.3 and 5.4 GB in 12 s before, and 6.3 and 6.4 after.
