# Each change by itself

## The problem

Four of the fleet simulator's tests [failed](../decisions/0145-laggards.md). Any change draws all their random choices anew, so a green run says little. On other seeds three of them failed 9, 8 and 2 times in 15,
and three tests that passed failed up to a third of theirs. So the aim was the rate of failure, and not the seeds in CI.

## Method

Each traced cause got a switch, thirty in all (560c078, by the list in `$X`). With all promising ones on, each was then taken out alone, on seeds that had not been used: 38 runs of four catch-up cases, 800 chaos seeds,
and 380 new draws of 19 chaos scenarios that had been late before. Those are the *hard* ones below, of which 8 were late with all switches on, and the longest wait was 850 ms on average.

| change | without it | kept |
| --- | --- | --- |
| [A twin connection](../decisions/0147-a-second-connection.md) | 30 hard runs late | yes |
| Call a seed again while an old call hangs | 17 late; catch-up 0.64 s against 0.57 on chaos seeds | yes |
| A strained lane may import from a neighbor that has capacity, though it is over its share | 15 late | yes |
| History keeps the window's floor until a queue has stood | 886 ms | yes |
| A relay that sends nothing of what it claims is the last resort | 879 ms | yes |
| The rate of blocks comes down from a source, which takes a steady mean | 875 and 867 ms | yes |
| A late lane tells its pace | 869 ms | yes |
| A probe counts only when it is echoed | 857 ms, and 0.7% more copies | yes |
| A lost parent starts a roll call | 861 ms; depot-storm's worst wait 254 against 228 | At first; it [broke herd.yaml](../decisions/0148-whose-queue-is-it.md#too-much-was-excused) |
| [Three mends of the uplink's estimate](../decisions/0148-whose-queue-is-it.md) | see there | yes |
| Import if the backlog would take long; leave a strained parent during back-off; treat 50 ms inside a zone as far, in two ways; forget calls from before a cut ended; excuse a lane that its own credit holds back; spare far sources the penalty; guess the head from a piece's age | No loss. All eight out together: 833 ms | no |

Several of the last row had each mended the very seed for which they were written. Guessing the head took the returning region from 13 failures in 64 to 3 on its own seeds, and gained nothing on others.

Never promising: counting laggards outside the share (34 late of 570, against 27), doubting all whose path has a liar, proving every new parent before the old one goes, and
learning a longer route from three statuses (17 of 32 hard ordeals late, against 12: the zones flipped).

Two more came from CI's own failures, and were judged on new draws of those scenarios.
A neighbor that owes the answer to a probe goes last: ordeal 24, where three cores stop at once, had a wait over 1.5 s in far fewer draws.
A Status carries no tick to a neighbor that gets them from its parent: a starved receiver gets 0.9% more through. Doing that in a quiet stream too made more chaos runs wait a second, 61 against 48 of 2,000.

## Spools

Three tests of the relay hung under the race detector. A busy moment or a burst of 200 ms stopped the spool, and a gap costs all before it. It now writes 24 MiB more than it can afford.
That was not all: the tests took for granted that a spool begins at the first block, which is a race with the node's own start. They now start another receiver.

## Unused seeds

Runs that broke their test's limits, before these changes and at 05ffe03, with the mean catch-up in seconds. The mend for herd.yaml came later.

| case | runs | before | after |
| --- | --- | --- | --- |
| Two remote regions return | 16 | 12; 10.9 | 0; 8.1 |
| One region returns | 16 | 5; 3.8 | 1; 3.3 |
| The fleet is paused | 16 | 4; 4.9 | 0; 4.1 |
| Laggards far from the cores | 16 | 1; 2.9 | 0; 2.2 |
| Short of processor time | 16 | 5 | 0 |
| Chaos, from 500001 | 3,000 | 1, and 86 with a wait over 1 s | 0, and 68 |
| Ordeals, from 500001 | 192 | 2, and 13 over 1 s | **3**, and 8 |
| Ordinary draws, from 700001 | 200 | 19, and 45 over 1 s | **22**, and 37 |

So catching up is better, and **ordinary fleets are late no less often.**

CI's seeds are partly luck. One run had failed four tests, and those failures chose what was traced. With the mend for herd.yaml and a roll call for lost sources only, chaos seed 192 failed again.
Sparing laggards from being shed, which its trace suggested, lost: 25 of 760 hard runs late against 19. That roll call had shown no gain by itself and was deleted, and seed 192 then passed. **Its fault is not mended:** new draws of it were late about one time in ten.
By the rates above, the next change to gossip has
about an even chance to turn one red. The test of a receiver with a quarter of the processor time that it needs is the nearest to its limit: it gets 91% through on average, needs 90, and misses that on one seed in six.

## Left

- Ordeals in which the busiest relays' lines get 50 ms longer, or lose their downlinks, amid other faults. A link's distance is its least of 30 s, so those relays keep their places.
- Two liars behind a link of 200 ms.
- Ordinary draws have no one cause: commands of 1 MiB on thin uplinks, throttled hosts, a start under load, and uplinks that shrink.
