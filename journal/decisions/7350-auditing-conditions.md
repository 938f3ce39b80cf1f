# Auditing conditions, groups and Get

**The problem.** The audit knew three ends of a submit, and forbade any gap in a client's numbers. A condition adds a fourth
end, whose truth depends on the order, and a view adds reads that no reader's stream shows.

## Two checks of each verdict

| check | needs | finds |
|---|---|---|
| Against the order | Each key's indexes | A winner after a change; a loser with none; a wrong `changed_index`; a wrong answer of `Get` at its position |
| Porcupine | Only what callers saw, and when | A stale current `Get`; a winner or loser that no moment within its call explains |

Porcupine's model also makes writes take effect in the stream's order. Without that, each blind write whose answer is lost in an
outage is concurrent with all others, and the search doubles with each. That variant was reasoned about and not run. The price is
that Porcupine is not independent of the stream, but what it then proves is stronger. Its memory is quadratic in the calls, so the
keys are in two regions that no group spans.

A loser's place in the order is not visible. So its change must have been submitted before the loser's answer, and lie before the next
delivered command of the same client. The second bound also judges losers whose answer was lost.

## Gaps

A skipped number must belong to a conditional group that was not refused, and is delivered nowhere. If a node chose the numbers and the
answer was lost, nobody knows them. Each such command may then explain one number, and only of a client that a node had lent.
That is the one place where the check counts, and does not match.

## What the checker excuses

`OTHER_HISTORY` and `TOO_OLD` pass for a position that a restore has undone, or that a trim may have passed. `TOO_OLD` also passes after 262,144
commands, which no run in CI reaches. Lists of several pages are not audited.

## What the first runs showed

- A view gave its commands without `group_end`. It had been fixed in the meantime.
- Three alarms were the audit's own. `snapshot_index` in status is the lowest of all lines, so a view's snapshots looked like the loss of the
  audit's. `tail --json` was decoded without `group_end`. And a command that `tail` had read first has no lease time to compare.
- Most of a run is spent in outages, so racers won only 20 to 30 times after a restore. Each record now ends with ten wins and ten losses in a
  whole cluster, which also checks that conditions recover.
- A receiver that is rolled back to v0.5.0 stays "unattended" until its worker `latest` is retired. The upgrade's test does that, as the manual says.
- The audit's trims now stop at the views' newest snapshot. A view that a trim has passed, with no snapshot, rightly refuses for good.

`TestADoctoredRaceIsCaught` shows each check failing.
