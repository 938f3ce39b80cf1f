# Narrow links stayed full of the cores' repeats

**Open.** Only the last step below is in the product. The rest is in commit 3c8cd771.

**Found** by a tester (N24). Links fell from 1 Gbit/s to 2 Mbit/s under load, and nothing committed for over 245 s after the load had ended.

**Causes,** from counting each core's bytes by kind. The tester's reading named only the second.

1. Statuses alone overfilled the link: 400 KB/s from each core, and 4 MB/s with promises, for a link of 250. They queued for minutes, so everybody seemed deaf.
2. A connection whose peer seemed deaf was replaced, though its bytes got through. That cost handshakes, and all that it held.
3. Every pull was answered in full by each holder in turn: up to 40 MB in 5 s.
4. Batches cross by four connections, out of order. One that waited 10 s for an earlier one was dropped, and fetched again.

**Invariant.** Congestion only lowers what a core sends. `server/core/congestion.go` has the rules. They only lose messages, so they need no argument of safety.

| step, added to those above | s until commits resume, at 2 Mbit/s | at 10 |
| --- | --- | --- |
| None | over 245 | 30 |
| One message of a kind in the queue; repeats within the link's rate; patience | 76 | |
| Control messages take a share of that rate | 76 | 17 |
| No reset while anything arrives from the peer. **Undone** | 73 | 15, 24 |
| A batch is kept while its core is heard | 93, on busier processors | 16 |

Each figure is one run on real sockets. In virtual time, where one copy for each core takes 13 s, the last step took the worst run from over 131 s (4 of 16) to 80 s (of 10).

**What failed.**

- Bounding first pushes too: more was pulled, of every core's batches at once, and less was committed.
- The step that was undone. A second tester found that connections which a firewall had forgotten then held commits for 3 to 17 s, in place of 1.2. A dead connection also passed for congestion, through
  the messages that it held back. A connection must now fall behind at two looks, and still carry bytes. That tester's script gives 1.0 to 1.2 s again.

**Still open,** and marked. What was queued before the link narrowed must cross, spare copies too, and sockets hold 256 KiB each that cannot be taken back. A client that waits sends its commands again, and each copy is a new batch.
Elections go on meanwhile. Only 2 and 10 Mbit/s were tried, with queues of 100 ms.

**Cost.** A link without congestion pays a comparison for each message. The second tester saw a p50 and p99 of 6 and 19 ms, against 8 and 15. On a congested link statuses can be 100 ms apart.

**Tests.** `TestCommitsGoOnOverALineThatNarrows` is marked: the code commits next to nothing in it, and dials thousands of times. `TestBatchesThatWaitLongForAnEarlierOneAreNotSentAgain` holds the last step.

**Why the rest was taken out.** `TestASlowConnectionIsKeptAndItsBatchIsNotSentAgainUntilItIsStuck` fails with it, in three places. One is the bug itself: it wants a second megabyte queued behind one that moves at 20 bytes a second.
The other two are limits that the change would lengthen: a connection that stops while the link is congested is replaced after about 2.5 s, in place of 1.5. No replacement as strict was found in time.
To let only the control connection begin a congestion passes that test, but then nothing was committed in 115 s.

**Next.** Keep a stopped connection's patience as it is unless another to that peer still carries bytes, and give the first of the three checks a second reader.
