# One trim point

## The problem

Each core deleted by its own retention. So every core had to work out, from its peers' statuses, what nobody had decided: whether it
might give up its log for a checkpoint, whether it might leave, whether an index was gone or only gone here, and whether a snapshot could
be followed. That took seven files and four timeouts, and gave 23 bugs. Three were open: a start cut the last copy, a removal took it, and
readers and publishers were told of a trim that most cores had not made.

## The design

A core tells its retention in its status. The leader puts all of them on record (`retain`), works out from its own log how far every one
has passed, and proposes `expire`. Every core judges that against the snapshots, and follows it. A core that is behind takes any checkpoint.
`internal/trim` has the steps, and the simulator runs those and no copy.

| choice | taken | lost, and why |
| --- | --- | --- |
| Who proposes a setting | The leader, from statuses | Each core its own. The core whose disk is too small refills before it can propose, and fills its disk under the old setting |
| Who measures | The leader, each recorded setting against its log | Each core, with the least as the result. A dead core would then stop all trims |
| A core that has not said | Keeps all. So a default cluster records nothing | A flag for "known", which needs a motion at each first start |
| Sizes against ages | The least of what each has passed | One merged setting. "2 TB" and "3 days" have no order |
| The clock | The last block's time | The leader's. A wrong clock cost one core its log before, and would now cost all seven |
| Ages | A search over blocks, in steps of 1/32 | Whole segments. A refill puts weeks of a quiet stream into one, so the result hung on who led |
| Retentions that differ | A note, which `status --check` passes | A warning. A rolling restart waits on that check, and always passes through unequal settings |

A size still goes by the leader's segments, so it is overstepped by up to one.

## Clusters whose logs began apart

This was the hard part. The old runbook gave one small core a retention, and some clusters have one core that keeps all.

| the trim point at an upgrade | one core is short | one core keeps more |
| --- | --- | --- |
| The latest start | Readers lose what six cores have, and snapshots their logs | Right |
| The earliest start | Right | The cluster depends on one disk, and all the guessing comes back |
| Where most logs begin | Right | Right |

So there are two numbers. Readers and snapshots go by the trim point, which `lack` puts, once, where a majority's logs began. Disks go by
`deletedBefore`, which only an operator or all retentions move. In a cluster that began with format 5 they are equal.
What a core has between them is its leftover. A short core sends readers to the others, and needs no guess for that. If no log has the rest any more, `lack` moves the point there.

A core that was away for long has the only copy, and needs a checkpoint too. It takes that at once, and sets its log aside. The segments stay
where they are, under a copy of `meta`, so there is no moment at which a crash finds half a move.

## What was wrong at first

- **A refill invented a leftover.** It starts from a checkpoint before the trim point, and no trim followed to remove the commands between.
  A log that has only copies now begins at the trim point.
- **Trimmed was taken for old.** The search for an age skipped what the leader had deleted, which took another core's leftover
  at 5 s of its 8 (seed 311).
- **Letting a leftover go was always granted,** since no reader gets it. But it can be the only log after a snapshot (seed 296), so it takes `--past-snapshot` then.
- **The trim point followed the majority for good.** That looked like self-healing. But a removal changes the majority, and a core that refills from a short one
  while the others are silent for 10 s is short too. So a timeout hid commands from readers, and a refilled core then dropped its own. Counting a majority
  is now done once, and a silent core counts as having all, so the only wait errs towards serving more. The simulator had passed: it checked deletions, and not hiding.
- **A refill waited only for cores that it had never heard.** A restart of the one long core made it short, status passed, and the next replacement
  took the last copy. It now waits for a long one too, and a majority of short logs fails the check.
- **A rewound log was taken for an empty one,** when its first block was damaged, and its leftover for copies.
- **One number for both kinds of trim** was the plan. A backup that an operator's trim overtakes fails, an operator's trim forces a checkpoint, and it reads up to
  two segments for damage. A retention does that every few seconds at the peak, so the facts keep the two apart.

## What it costs

A retention can no longer spare one small disk. And while any voter is short of disk, all cores give up a line's older snapshot's log, where only that core did.
