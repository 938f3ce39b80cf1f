# One price for a parent

## The problem

Trees must be shallow, put strong relays near the root, send one copy over a long link, and stay still when nothing is wrong.
The old gossip had a rule for each, and they fought: chains of 30 at night, and 8 copies across regions at peak.

## The design

A child takes the cheapest neighbor. The price is the path's delay, counted more often for a child that others depend on, plus the
path's lag, a charge that rises with the parent's load, and a toll on a long link. `Subscribe` carries a limit, like an order at an
exchange: the parent accepts only if its price with this child is within it. So a crowd that acts on one old price cannot all land
on one parent. The old parent pushes until the new one has sent a piece.

## What was tried

| option | result |
| --- | --- |
| A load charge that is weighted by the parent's descendants | No gain |
| Damping moves after a move; a drift toward optimism about capacity | No gain |
| Waiving the toll, or letting blame fade, when a lane is late | coreless-region collapsed, with 50 lanes on the long link |
| Instead, the node at the long link hands its place to one child, and orphans take turns to cross | 1.03 to 1.06 copies on the link. Kept |
| A review at once when the parent's price jumps, and a retry at once after a refusal | More moves, and four more tests failed |
| A margin that grows with the link's length; a preference for cores over far relays; counting a laggard as two children | No fewer late seeds |
| Sweeps of the charges and margins | Little changed over a factor of two either way |

## Wrong guesses

- **The parent's own figures can be compared with a candidate's.** A neighbor's position was extrapolated from its last status, and the
  parent, whose lag is measured, looked worse than neighbors whose lag is only claimed. In cores-return that made 98 moves a node
  and minute; it is 2 without.
- **A new parent can always prove itself.** In an idle stream it has nothing to send, so a whole fleet stayed on the cores until the
  peak came. No proof is asked when nothing flows.
- **Only a lane that is current needs a proof.** A laggard left a working parent for one that only boasted.
- **The toll needs no notion of "far".** It is smooth, but handing over, taking turns and blame all ask whether it exceeds 1 s.

## Missed

Depth is 9 or 10 with 993 receivers (target 7), and 6 in spread-out (5). In herd, where uplinks are nearly full, there are twice the
moves of 265f100 and the p99 is worse: 545 to 815 ms against 469 to 545. On one machine that is short of processor time, noise
moves lanes 40 to 60 times a node and minute, against 8 to 16.
