# What a reader costs its line

**Problem.** A poller that paused read 1 MB of a backlog, and 81 MB crossed its line. One that took 3 s for a page never caught up. `Locate` in a log of 300 MB gave no
answer in a minute behind 1 Mbit/s.

**Invariant.** A reader costs its line what it reads, and one window ahead of that.

## A reader that pauses

The first guess was that the track closes too soon. That is one of three causes. Each row leaves out one fix, in virtual time, for a poller that reads 1 MB of a log of 20 MB in ten pages:

| left out | fetched | cause |
|---|---|---|
| Bookmarks | 10.5 MB | The megabyte that was fetched ahead was dropped after 2 s, and fetched again for each page |
| `mayStand` | 20.5 MB | A track that its reader had left within 4 s of the head, by an estimate that is poor in a quiet stream, became the standing one. It fetched all up to the head, for nobody |
| Brief readers | 11 MB for one page, beside a stream of 20 MB/s | A new track fetches half a second of the live stream's rate ahead |
| Nothing | Under 4.1 MB | |

The first two also hit a subscriber that stops for over 10 s, and a poller of the live stream fetched that twice.

Other ways:

- **Park the subscription between calls.** A page may end within a block, so each would pin a copy. A parked reader also keeps the node from following the live stream, and from relaying it.
- **Keep the track for 10 s.** That misses the block that was half read, and any longer pause.
- **Let every track's window grow from 1 MB.** That needs no flag, but adds three round trips to every catch-up.

A bookmark changes only what the cache keeps: up to 4 MiB after each reader's place, and 16 MiB in all. With over eight pollers at different places of a backlog,
each keeps less than it has fetched ahead, so a page may again cost up to a megabyte more.

## Pages

A page closed 20 ms after its first command, or 100 ms after its first block. Now it takes all that existed at the call and is at hand, however slow the processor,
and waits up to 500 ms for the rest. A longer wait would hold back commands that have come behind a large one on a thin line.

## Locate

Each probe fetched a block and a window after it, to read one time.

- **Pass `Locate` on to a core.** A Go `Subscriber` trusts no receiver, so it would have needed a proof of the answer, and a second way for old nodes.
- **Ask for heads,** which was built. `heads_only` has a call send the signed outline of one block. A receiver that lacks the block asks a core for that. The search, its
  checks and its verdicts stay as they were. A node of v0.5.0 ignores the field and sends what it did, so there is one caller. If no core answers, the receiver fetches the block.

Twelve searches in 20 MB took 13.5 MB, and now take no block and under 1 MB. Dating a stuck worker's command and crossing a gap by the archive use heads too.
The search for a proof does not: a herd that resumes would all ask the cores, and it reads the next block anyway.

## A pause over HTTP/1.1

Such a reader can pause only by closing TCP's window, and Linux's `TCP_USER_TIMEOUT` ends that after 30 s though every probe is answered. During a `Subscribe` the node
lifts the limit, and looks itself whether the machine answers. Probes of a closed window come up to two minutes apart, so a machine that vanishes then keeps its place for up to 150 s.

## The examples

They waited 5 to 7 s at a hung node. A deadline of 1 s would start a large command over on a thin line, again and again. So while a call waits, they ask the node
for its health on a second connection, and leave if that takes about a second. The patience doubles once all nodes have failed.
