# Whose fault a delay is

## The problem

A late lane should move only if another parent would help. If the fault is the node's own, or lies far up the tree, or the whole
fleet is late, a move only adds copies. That is how the old gossip collapsed.

## The design

The machine keeps a *debt* for each lane: the delay that is not being made up. A laggard that gains on the stream has none. What all
lanes owe under several parents is the node's own, and does not count. A stall counts against the parent at once if it says that it
holds the piece, and otherwise after the ancestors have had about 700 ms to mend it.

## What the random fleets found

Each line was a late block in one of CI's seeds, traced to the first lane that fell behind (fde20a8, 126235c, 6fee1c6).

| the assumption | what happened | now |
| --- | --- | --- |
| The time of the next review stays right | A forced interval of 10 s outlived its setting | It is bounded by the present interval |
| A neighbor's timeout should follow its answers | A jammed parent lengthened the wait for itself | Bounded by the link's length, plus 250 or 500 ms |
| What all lanes owe is the node's own | All four had one weak parent | Only under several parents |
| A choked node looks choked | Each move hid it, and it drew a region's children again | Remembered for 2 s. With failing downlinks, the worst wait over 8 seeds fell from 1.5-3.1 s to 1.2-1.5 |
| A choked node has no bad parent | One lane was 25 times later than the others | The excuse is 8 times the best lane's delay |
| A neighbor that is fed can feed | Stalled siblings went round each other | One that lacks the piece costs what the wait does |
| A refusal is cheap to retry | Five tries at 200 ms each | Not on a long link |
| Any child can be the heir | It had 10 Mbit/s | It must be able to carry four lanes |
| A penalty may outweigh a toll | Good neighbors were shunned for 10 s after a partition | At most 1 s for those nearby |
| A straggler gains by moving | It got 84 to 89% of its line | It stays, and gets 92 to 97% |

Late seeds among CI's 1,000 fell from 8-15 to 1-5 with the first three lines.

## How far to trust this

The last few seeds came and went with any change. The later lines each mend a cause that was seen, but they were not measured one by one
on unseen seeds, and several constants (how many round trips, which multiple) were picked from small grids **by whether CI's seeds pass**.
So a green run of those seeds says less than it seems to. The figure to trust is that on unseen seeds, in [entry 106](../measurements/0106-what-is-still-late.md),
and the next change to a decision will probably turn a seed or two red.

This list is also the start of what was wrong with the old gossip: a term for each case. The cause that they share is that the child
guesses, from its own side, what only the path knows. A piece could carry where it waited.
