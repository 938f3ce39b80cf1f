# Patience follows the stalls

## Problem

The heir waited for twice the leader's longest pause, [but for 50 ms at most](0094-the-heir-complains-first.md). At [full size](../measurements/0105-the-full-size.md) the hosts stalled for longer, and the leader changed 4 to 10 times where 2 are planned.

## Options

Each was worked out for stalls with a tail of exponent 2.5, over a storm of 15 and 60 s. Only the last was built.

| patience is twice | needless takeovers in a storm | fault |
| --- | --- | --- |
| The leader's longest stall | 0.29 | A new leader, or a young cluster, has few samples. One freak lengthens the next takeover |
| The longest of any core | 0.04 | One sick follower slows every takeover |
| **The longest that came twice: on two cores, or on the leader** | 0.08 | Chosen |

Stalls are remembered for 5 to 10 minutes, where they were for 1 to 2: the [idle machine's count](0015-fixed-timeouts.md) has a pause over 30 ms about once an hour on each core.
One over 200 ms is a failure, as before. Two more things had to follow:

- A core is given up for routing after 80 ms at most, and that verdict also made it complain. It now complains no sooner than the heir would.
- A core that stalls far more than the others is not handed the lead, since the heir would then sit its stalls out.

A host whose network stalls shows no pause by its own clock. So on links of up to 5 ms the whole gap counts. On longer ones it does not, or a step to a longer route would pass for a stall.

## Numbers

[Virtual](0154-history-gives-way.md), with storm.yaml's two faults. Each core stalls five times a second, by that tail. Three runs each. The load is 100 commands a second, which alone makes gaps of up to 90 ms.

| shortest stall | | changes of leader | longest gap, ms | commit p99 |
| --- | --- | --- | --- | --- |
| 2 ms | capped | 2, 2, 2 | 103, 93, 88 | 80, 80, 80 |
| | now | 2, 2, 2 | 110, 114, 132 | 80, 80, 80 |
| 8 ms | capped | 4, 4, 5 | 105, 90, 94 | 91, 89, 96 |
| | now | 2, 2, 2 | 190, 229, 222 | 96, 98, 92 |

**It is a trade.** A needless takeover costs one round trip, so on stalling hosts the cap had the shorter gaps, and no worse a p99. What is bought is a leader that stays.

Real processes, one run each, 37bc2b0 and then with the changes of entries 154 to 156:

| | machine busy | longest gap | changes |
| --- | --- | --- | --- |
| depot-storm.yaml | 60%, 56% | 74, 62 | 2, 2 |
| storm.yaml | 80%, 78% | 85, **96** | 2, 2 |

Seven cores in three regions ran for ten minutes at 1,000 commands a second, beside other work that kept one to four threads runnable on each processor. The leader stayed, and the longest gap was 22 ms.

**Missed:** storm.yaml's gap of 80 ms, on a machine that is 80% busy. The full size was not run.
