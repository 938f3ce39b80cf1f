# Callers of one receiver

A test of [7300](../../decisions/7300-a-receiver-submits.md) and [7301](../../decisions/7301-a-receiver-carries.md) found no loss and no wrong answer.
It found five other faults. The figures are the worst waits in virtual time, with three cores.

| fault | before | after |
| --- | --- | --- |
| 64 callers with a position past the end held up another's command, which takes 0.35 s alone | 1.7 to 5.0 s, in four runs | 0.35 s |
| 8 callers with commands of 1 MiB held up a small one, on an uplink of 10 Mbit/s | 14 and 16 s | 18 ms |
| After the file was renewed with more keys, calls with an id kept the old ones while their connection lasted | refused | committed |
| A hung core at 70 ms cost a carried Go client over 0.5 s | 1.03 s | 0.81 s, still marked |
| One caller at 16 receivers fills the table of sessions | | marked |

## Positions

A core takes in nothing more of a pipeline while it waits for a read index, so each such request cost all callers a round of the cores.
The group now waits in its own call, as one without an id does at a core, unless the history is known to have reached its position.
That is known from the receiver's stream, its last read index and its own commits. So the first condition after an idle minute costs a read index,
and one on a position that was read at this receiver then costs none.

Not built: a read index before each condition, which adds a round trip to all of them. Suspecting only names that have had such a verdict
would let the first wave through. After a restore every application has such a position.

## Large commands

Requests of over 16 KiB have a Go client and connections of their own, which exist only while they are used. A first run after the change showed 1.2 s.
That was the test's line, which sent each write whole, and so did not share the uplink as TCP does.

## A carried caller

The receiver's patience is three times a probe's time. The first probe of a core included its handshake, and now does not. What is left is
three waits of 100 ms, the probes, and the client's new handshake. Shorter waits would cut connections to cores that only stall.

## Sessions

The log has only a hash of the pair of names, so the table cannot count by caller. A share by caller needs a new replicated rule. It would also limit
one application's name at 2,500 depots to under two sessions each, and let the holder of any file use up a caller's share. The fault refuses
new sessions and loses nothing, so it stays marked.

## What held

- Ten callers at two receivers, with deadlines of up to 2 s, while lines stood still 30 times in either direction: in one run 488 committed, 36 refused
  and 100 unknown. Each index was right, nothing refused was delivered, and nothing came twice.
- Real processes over JSON, with two new cores and one of v0.5.0: six kills of cores and six stops or kills of receivers. 1,870 were committed, 170 refused and 66 unknown,
  with the same result. A call with an id that meets the old core is refused, although a new one is up.
- A revoked caller, a revoked file and a reader submitted nothing. A new file took over without a restart, and the ids stayed.
- With 30 ms to the cores, a hung one cost callers of `--submit-as` 0.33 s at most, with an id or without.

Not tried: a core whose disk hangs, a real restore, and expired credentials.
