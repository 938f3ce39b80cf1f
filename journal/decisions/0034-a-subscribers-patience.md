# A subscriber's patience

**The problem.** Two timers judged a subscriber's node, and both by whole messages. An HTTP/2 ping had 2 s, and its answer
waited behind frames of 256 KiB, so under 1 Mbit/s the connection ended before any 1 MB command was through. The other waited
2 s for a response and doubled after each silence, to let large blocks through, so a hung node cost 2 s and then 4.

One cannot be mended without the other as long as a slow message looks like silence. Smaller frames would only have moved
the limit. So the signal is now any byte on the socket: a thin line is never silent, and a hung node is.

| | at 265f100 | now |
| --- | --- | --- |
| Three hangs in turn, with a healthy node beside | 2 s, then 4 s | 1.0, 1.0 and 1.0 s |
| 1 MiB commands at 900, 256 and 64 kbit/s, on a fake clock | not within the line's time at 900 | each within a tenth over the line's time |

One second is two missed keepalives. Patience doubles only when every node has failed, and the next block resets it. With
one address there is nowhere to go, and it is 4 s. The same rule, at 4 s, replaced the ping's timeout in every HTTP client of
the program. A connection for each subscription would have been simpler to watch, but a node allows a receiver's name 64.

## Revocations

The node that is being read sends them in the stream. That is not enough: a stolen node would never send its own, and could
hold a subscriber with keepalives for ever. So a subscriber also asks one of its other nodes every 10 s, with an ETag. With one
address it cannot learn that this node is revoked.
