# Cursors in place of rules

## The problem

At 265f100 a live block was pushed, a missed one was pulled, and history came by a third protocol. Each had its own timers and
its own idea of a bad neighbor. A node that fell behind left its trees, pulled from everybody, and so cost more just when it had
least. With 993 receivers at peak the p99 was 20 to 40 s. [Entry 72](0072-making-the-simulator-fail.md) shows the same in the
simulator: no point of the overload sweep recovered in time, and 42 of 54 never did.

## The design (f9950c8)

A child subscribes to each of four lanes at one neighbor, from a position on. The parent pushes in order, from memory or from a
core's log, however old the piece. So there is no repair and no catch-up protocol: a laggard is a child with a smaller cursor,
and laggards near one position form trees by the same price as everybody. Snapshots travel the same way, as runs of blocks.

- **Pieces.** A block of up to 256 KiB travels whole. A larger one is cut into parts of 128 KiB that are dealt over the lanes, with
  a signed layout, so each is checked and passed on by itself. Cutting every block would have cost a message for each part, and at
  night the cost is by the message.
- **Tracks.** Readers at different places get separate sets of cursors, each with its own credit. That is why stalled readers no
  longer slow another: 0.4 s beside 16 of them, where it took 20.
- **Push or advertise** is one question, asked for each neighbor and piece: is the link's window open? ([Entry 101](0101-windows-and-no-scheduler.md))

## Results

| simulated, on the same files | 265f100 | the new gossip |
| --- | --- | --- |
| coreless-region, p99 | 5 to 6 s on real processes | 135 ms |
| large-commands, p99 | 4 to 5 s on real processes | 670 ms |
| brownout, time to catch up | 15 s on real processes | 10 s; the lines need 5 |
| satellite, worst wait | about 2 s on real processes | 1.04 s |
| Widely drawn fleets with a late block | 32% | 22% ([entry 106](../measurements/0106-what-is-still-late.md)) |

The runs on real machines are in [entry 105](../measurements/0105-the-full-size.md).

## What did not come out as planned

The code was meant to halve, from 5,700 lines. It is about 4,200. The cursors did remove two protocols, but choosing a parent
needed many more terms than one price ([entries 102](0102-one-price.md) and [104](0104-whose-fault-a-delay-is.md)).
Only one design of the whole was built; the alternatives below were tried inside it, and only the scheduler was committed.
