# The fleet's view

**The problem.** `status --fleet` walked from neighbor to neighbor, and dialed each. A stopped depot was in nobody's list, so it vanished
under "All is well". One behind NAT could not be dialed, so it was `down` while it worked.

## How reports travel

Only the last of these was built (16bc588); the others lost on paper.

| design | why not |
| --- | --- |
| Up the gossip trees | A relay that fails hides all below it, when they matter most. Receivers are not trusted, so each report would need a signature |
| Each receiver to every core | Seven times the connections and the work |
| Each to one core, and cores copy all reports to each other | A core would pay for 2,500 receivers always, for a question that is seldom asked |
| Each to one core; cores share only the roster, and the asker merges | Chosen. A failed core's receivers are `silent` until they have moved |

The core polls, and the receiver answers. That gives the core the rate, and both ends a sign of life, with one reading goroutine each.
A report is the node's status less its large parts, so what is added to the status reaches the fleet's view by itself.

| receivers | a survey | bytes a second each | processor time each, both ends |
| --- | --- | --- | --- |
| 1,000 | 68, 79 ms | 183 | 231, 194 µs a second |
| 2,500 | 86, 92 ms | 181 | 171, 169 µs a second |

These are two runs of `BenchmarkFleetView`, on an overloaded machine, with made-up statuses. A profile of the first showed that 60% of
a status went to opening a socket to ask for BBR. The second run asks once; the gain is within the noise. Not measured: 1,000 real
receivers under a stream. At the night rate, a tenth of the peak, the processor time may come near 1% of a receiver's.

## The roster

A region that goes dark takes its cores and its depots together, so the other cores must know whom to miss. Putting the roster in the
log would have changed the format and made watching depend on a majority. Instead each entry has a generation, odd while expected and
even once retired, and the highest wins. That merges in any order and needs no clock. Subscriptions' names are in it too, since a
receiver has no disk, and a reboot after which the application does not start is the likeliest way to lose one.

## Two processes, or a restart

Each process draws a number. Two live connections are not enough to call them duplicates, since a machine that loses power leaves
its connection open. The older one counts only if it has reported since well after the younger began, which ages alone can tell.

## What the screenshots showed

- With one sample, the charts and the small lines drew nothing. They now mark the newest point.
- An even share of rows for each state hid a lagging depot behind healthy ones. A plain list would let a silent region hide all else.
- On a real cluster, a page that was given one core was blank when that core died before a browser had asked. It now finds the others
  at its start.
- With 2,500 depots, boxes under their feeders still show which branch is late, and from where.
