# Which core a client uses, and when it leaves

A commit across regions takes about 45 ms, and a takeover about 100 ms. A client that resends "when the answer is later
than usual" cannot tell its own core's death from a takeover, and during a takeover all clients would resend at once:
150 ms of peak load is 6 MB, times six copies, on links that are about to carry the backlog. So the client moves only on
evidence that another core would do better. The rules are in docs/tuning.md; this is how they came about.

## Pings only when late

A ping every 10 ms while commands are in flight would cost 1,000 clients up to 100,000 pings a second. It also gains
little: when a core dies, the oldest command in flight is already almost one commit old, so it is late 10 ms later
anyway. The client therefore pings its core only when an answer is late and the core has been quiet. A calm client sends
about five pings a second, to keep its distances fresh.

## What the model found

The policy is tested against model cores at three scales, from 0.1 ms to 300 ms. The first version had these faults:

- Backoff lengthened the patience for *all* cores, so after one move a dead standby looked alive again, and the client
  moved to it. Backoff now applies only to leaving.
- Time that the client spent stalled itself counted as lateness. It now counts from when the client woke.
- The standby is pinged so often that its last answer was never old enough to count as a witness, and a far core won.
  Evidence and choice are now apart: the first answer is the evidence, and the best core that answered is the choice.
- A busy client learned a slowing core as usual within half a second, and never left. Samples are now at most four to a
  usual wait.

## What real runs found

All on a machine that other work kept 75 to 90% busy, so the counts show kinds of behaviour, not rates.

- With 500 clients that each sent 1 MiB at a time, commands waited seconds for their turn while the cluster kept
  committing: exactly the evidence for "my core is stuck". The first remedy, "my core's queue is moving, so wait", still left 444 such
  moves in one run, and clients of a core with a 50 Mbit/s line stayed until its backlog was 460 ms old. It was never committed. What
  works is a comparison: cores report their backlog, and a client never moves to a core that has one. That left 46 and 134
  such moves in two runs.
- A command of 1 MiB delays the ping behind it, which looked like silence: 600 to 800 moves among those 500 clients, and
  a log a third larger than the commands. Patience now grows with the size of the command.
- Distances came from all pings, so a burst of pings in one bad moment made the home core look far. They now come from
  routine pings only.
- A client moved to its home core while it was still registering, and used up two ids. It now stays until its first answer.

## A line speed in hiding

That patience was 160 ms for each MiB, which assumes 52 Mbit/s, and it covered silence only. To a client on a thinner line a
busy cluster also looked stuck, and after 2 s it dropped the connection. In virtual time
(`TestLargeCommandsOverAThinUplink`), a command of 1 MiB was not committed in two minutes at 1 or at 4 Mbit/s, and at 20
each was sent 2.9 times.

| option | verdict |
| --- | --- |
| The core answers while bytes of a message arrive | Not built. It reads up to 272 KiB at a time, and released cores would not do it |
| Set the time from each large command's wait | Not built. The first has no measure, and waits hold the commit and any queue, so a dead core would be left late |
| **Double it at each resend of a large command, and halve it after a quick answer** | Chosen. A client on a fast line keeps the least, and small commands never change it |

At all three speeds the first large command is now sent 1.8 to 2.8 times, and from the third on 1.0 to 1.1 times.

## Not done

- A second connection for pings would keep them from waiting behind commands, and double the connections.
- The nearest core is not always the quickest to commit. Cores could publish their commit time, but an idle core has none.
- Many small commands go in one message of up to 128 KiB, which that time does not count. It can matter below about 1 Mbit/s.
