# Self-tuned patience against fixed timeouts

*Parts of this design were replaced after 265f100: see [94](0094-the-heir-complains-first.md).*

## Question

Is the self-tuned core within 20% of the best fixed timeout, and what does any one fixed value cost elsewhere?

## Method

A `tune` event with `mode: fixed` and `patience_seconds` forces the silence after which a core is given up; all else stays
self-tuned. The three scenarios ran with their own links and faults, but with no receivers, 12 clients and 2,000 commands
a second. Commit a60afbd, **one run each**, on a machine that other work kept 50 to 90% busy.

Longest commit gap / p99 of submit to acknowledgment, in ms, and changes of leader:

| patience | leader-faults-lan | leader-faults | shifting-links |
| --- | --- | --- | --- |
| self-tuned | 68 / 34, 2 | 103 / 110, 6 | 108 / 281, 4 |
| 10 ms | 34 / 39, 4 | 113 / 121, 16 | 422 / 356, 30 |
| 25 ms | 42 / 48, 2 | 65 / 106, 5 | 68 / 293, 4 |
| 100 ms | 132 / 62, 2 | 156 / 124, 5 | 134 / 338, 4 |
| 1 s | 1,114 / 926, 1 | 1,045 / 840, 2 | 1,077 / 684, 4 |
| 10 s | 8,652 / 8,651, 1 | 5,298 / 4,817, 2 | 7,268 / 6,881, 4 |

## With a floor of five beats

By p99 the self-tuned core is the best, or within 4% of it, in all three. **By the longest gap it misses the 20%:** it is
60% behind a fixed 25 ms across regions, and twice the fixed 10 ms without link delay.

The cause was the floor of five beats, 50 ms. On all these links the measured part, three times the usual gap, lies below
it, so what the sweep really shows is the floor. A fixed 10 ms is too eager everywhere, with 30 changes of leader where 4
are needed, and 100 ms already misses the target without link delay.

The guess was that no fixed value could suit both 0.1 ms and 200 ms links. That was wrong, and the design explains why:
a silence is the gap between statuses, which a longer link hardly changes, and a stall on one link is covered by other
cores passing statuses on. What patience has to outlast is a stall of the leader's own process.

## The floor was too short as well

At peak, ten minutes without a fault on a saturated machine had seen one change of leader, and no log said why. Cores now
log their reason. To tell a suspicion from a handover, a traced build noted every gap between two statuses where they are
sent, in about a minute at peak, over all seven cores:

| machine | gaps of 20 ms or more | 30 | 40 | 50 | longest |
| --- | --- | --- | --- | --- | --- |
| Nine processors, no threads added | 0 | 0 | 0 | 0 | under 20 |
| Eight, shared with 6 busy threads | 174 | 15 | 3 | 0 | 42 |
| Eight, shared with 10 | 532 | 70 | 8 | 4 | 84 |

The middle row, carried on, puts about one pause above 50 ms into a leader's ten minutes. All followers see such a pause at
once, so a majority does not help. None of these runs came near a handover. That makes a false suspicion the likely cause,
but the change itself was not reproduced. The one in 30 minutes between machines stays unexplained: the lab's delays were
creeping up in that run, which could also have made the leader unfit.

## A floor from the leader's pauses (459786d)

Each status carries its sender's clock, so a follower can read the leader's own pauses from two in a row, with no new
message. Patience is three times the longest of the last minute or two, up to 80 ms on short links. The fixed part fell to
three beats, 30 ms. In the last row above it stood at 82 to 93 ms for the cores that paused most, and the leader stayed.

The three scenarios unmodified, at 94432f9, one run each, with other work on the machine. Longest gap / p99 of submit to
acknowledgment, in ms, and changes of leader:

| patience | leader-faults-lan | leader-faults | shifting-links |
| --- | --- | --- | --- |
| five beats (afe561b, idle machine, gaps of three runs) | 54 to 56 | 103 to 114 | 74 to 82 |
| self-tuned | 35 / 31, 2 | 99 / 108, 7 | 111 / 406, 4 |
| 10 ms | 19 / 16, 2 | 42 / 114, 12 | 218 / 569, 9 |
| 25 ms | 29 / 22, 2 | 57 / 101, 7 | 50 / 500, 4 |

Without link delay the second figure is the p99.9, since the faults are too short for the p99. An earlier run of
leader-faults, just before 459786d, had a gap of 72. At 5ff624c the three gaps were 41, 94 and 106.

**By the longest gap the 20% is still missed,** by 80 to 140% in the table. By p99 across regions the self-tuned core is within 7% of
the best. Across regions on a busy machine it is no quicker than five beats, and in shifting-links slower: the pauses
that it saw were real, and it waited for them.

The values that win here would not pass a quiet run. Seven processes that did nothing but wake every 10 ms ran on the same
machine for 68 minutes. Their silences would have passed

| a patience of | 15 ms | 25 ms | 30 ms | 50 ms | the rule, from 30 ms | the rule, from 38 ms |
| --- | --- | --- | --- | --- | --- | --- |
| times, in 473 minutes | 1,792 | 19 | 7 | 0 | 2 | 0 |

The last is the floor across the scenarios' regions. So 25 ms costs a needless takeover in every 25 minutes, and the rule
without link delay one in 240, where five beats had none.

The rule is kept. It is a third quicker without link delay, and safer on a crowded machine. Its price is that the first
long pause after a calm minute can cost a takeover.

## The latest table

At ccb745b, with 3 receivers, 12 clients and 2,000 commands a second. All nine runs went at once, on a machine with about three
runnable threads for each processor, so this is the crowded case. One run each, and the same figures as above:

| patience | leader-faults-lan | leader-faults | shifting-links |
| --- | --- | --- | --- |
| self-tuned | 121 / 61, 2 | 156 / 124, 6 | 103 / 385, 4 |
| 10 ms | 46 / 53, 15 | 174 / 251, 108 | 177 / 512, 108 |
| 25 ms | 33 / 55, 2 | 90 / 126, 15 | 56 / 406, 6 |

By p99 the self-tuned core is the best across regions, and 15% behind without link delay. **By the longest gap it is 73 to 270%
behind,** and on this machine over the target of 100 ms without link delay. The cause is as before: it outlasts three times the
leader's longest pause, up to 80 ms. The fixed 25 ms paid for its gaps with 11 more changes of leader. No narrower rule was tried.

## A loop found on the way

Patience grows with the round trip to a majority, and giving a core up moves the nearest majority farther away. The
western cores therefore gave the leader up, gained patience, took it back, and so on at every plan. A verdict now stands
until the core is heard.
