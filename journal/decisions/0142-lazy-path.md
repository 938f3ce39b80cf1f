# The lazy path

A piece could come only from a lane's one parent, so one stalled relay held up its whole subtree.

## The design

Every piece carries how far its sender has come in all four lanes, so adverts cost no message. A lane that is overdue from a silent parent pulls from a neighbor that has advertised
the piece, or whose path parts early from its own. The lender pushes until the parent is back. The wait grows with needless pulls, and a node has a budget of ten pulls a second and eight at once.

| simulated, 50 receivers, pauses of 300 ms | without pulls | with |
| --- | --- | --- |
| p99, ms | 69 to 270 | 30 to 106 |
| switches a node and minute | 27 | 10 to 14 |

On real processes the most pulls were 11 to 34 a node and second.

## What failed

- **Liars gained.** Two neighbors with false adverts took turns as lender, and the reader waited out the whole stall: 309 ms, against 23 to 41. A lender now counts only by what it brings.
- **Pulls do not help a zone that has lost its source.** Its nodes asked each other, on old words that they were fed (ordeal 24, chaos 399). A lane that has stood still for 0.5 to 1 s now takes only a
  source or a neighbor that has the piece.
- **A fleet that is late together** sends few pulls, at most 39 a second, but takes 1.14 copies, by its moves. That is not mended.
- A paused parent still loses most of its lanes within 45 ms. The parent stays only for a stall above it.
