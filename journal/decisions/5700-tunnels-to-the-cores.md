# Tunnels to the cores

**Problem.** A depot that could dial only a hub delivered, and called itself ready. But it was missing from status and `await`, and
its current reads failed, since all of those dial a core. Eight such depots took 21 to 55 s for a past that their lines carry in 16,
because a hub runs three errands at most.

**Invariant.** A receiver dials for others only an address that a core has listed or has answered at. TLS runs from the caller to the core.

## Choice

`tunnel.Dialer` is a `transport.Network`, so any call to a core can use it unchanged. It dials the core, and after 0.5 s or a failure
also up to three receivers, one after another. The first connection wins. Once a carrier has won, the next dial gives the direct way no head start.

| what | before | after |
| --- | --- | --- |
| Report, current read and `await` of a depot that reaches only a hub | Fail | Work |
| Eight depots fetch 40 MB each over 20 Mbit/s, through one hub | 21 to 55 s | 19 to 21 s |

These are single runs in network namespaces, on a busy machine.

- **Carriers are drawn anew for each dial.** A carrier's yes proves nothing, since the handshake with the core comes later. One that was
  remembered for it could keep a caller for good.
- **A failed address pauses,** from 0.1 s up to 8 s, and then gets one carrier for each try. Otherwise an outage of seven cores would cost each depot 10
  handshakes a second, and a hub of 400 depots 4,000.
- **A carrier asks further carriers only if it needs them itself,** and there are three in a row at most. Without the first rule, one dial of a dead core could make 39
  handshakes in an open network.
- **Gossip takes a tunnel only while a reader is in the past,** and closes it 4 s later. A lasting link would have the cores send the live
  stream to each depot, through a hub that does not count those bytes in its load.
- **The bound** is an eighth of the open files, which a core keeps for its log and a receiver has to spare. A tunnel holds 64 kB.

## Weighed, not built

- **Streams of one HTTP/2 connection to the hub** make a refusal cheap. But after a change of address each new tunnel would go into that dead
  connection, and a report would wait behind history.
- **A hub that passes on each kind of call** would have to be trusted, or each answer signed.
- **More errands** need more offers in each Status, and a track with its memory for each at the hub. Errands stay for hubs and depots of v0.5.0.

## Wrong guesses

A dial first asked its carriers once. If they failed, it waited 10 s for the firewall's silence. It now goes on asking, after each pause.

I blamed that for a current read that stalled when hubs stopped, in a few runs of a hundred. The cause was another: the one good address failed at once, since its tunnel had just ended, and the round then
waited for the silent ones. It now asks that address again. The same trace showed that a direct dial of a hub made a depot forget its firewall, which cost 0.5 s. That is now kept for each address.

Gossip first took a tunnel only to its seeds. A depot whose one seed is a hub hears of the cores as contacts, so it never did, and waited 2 s for
an errand as before. The real run hid that, since its depots also listed the cores.

## Beside v0.5.0

With three old cores, an old and a new hub, and a new and an old depot that reached only those, the new depot reported and read at once. The old hub logs "refused
a peer" when it is asked. Nothing is stored, so nothing waits for `finalize`.

## Left

- The fleet's view shows the hub's host for such a depot, and a core that probes a caller's machine gets the hub's answer.
- A firewall that takes a connection to a core and then drops its bytes wins the race each time.
