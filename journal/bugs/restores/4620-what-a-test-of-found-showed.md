# What a test of `found` showed

A model that had not written [the design](../../decisions/4150-only-found-begins-a-history.md) tested it independently, on the real programs.

## Copies of pledges served two histories in one epoch

No draft stores a signature, but a pledge does. If `found` reaches cores that cannot reach each other, as with a wrong list or
a firewall, they stay pledged until that is mended. Copies of their disks from that time founded the same epoch again, and
an epoch's first recovery drew no branch. A reader with an index and an epoch went on from "old 2" to "new 3". One with a proof was refused.
In v0.5.0 the cores drew the number once all had met, so that state lasted only milliseconds.

| option | outcome |
|---|---|
| A branch at every first recovery | No command would carry the number that `found` prints |
| Treat a stored pledge as a draft | It leaves out a log that is founded and has yet to recover |
| Draw the branch as the process starts | Such a log may join a cluster that runs, which would get a branch for nothing |
| A core draws it in its first recovery, if its process began with a signed charter | Built. But if only a minority of the copies had the charter, and lost some messages, the others recovered first, with no branch |
| **Such a process gives every founder an earlier incarnation** | Its statuses spread that, and a first recovery needs its answer, so all draw a branch by the usual rule. In a cluster that runs it changes nothing |

So a restart during a founding counts as a blackout, which no reader can have seen.

## A forgotten `advertise` cost the whole restore

A moved core without `advertise` went into the charter with its old address. The others founded it, since they were a majority,
and then waited for that core. No later charter can replace a founded one, so all had to be restored again. With v0.5.0 it was enough
to mend the setting and run `found` again.

The first commit needs all cores anyway, so a pledge now waits until all have met. The first try asked only that each was heard, and
failed: the moved core dials the others, and only their messages are lost. So each must also echo this core's status.

## `found` ended cores without a question

It asked only beside cores that served. Take a core that has grown to three, a power cut, and a mistaken `format` of the first.
The other two have every command, but wait for the first, so `found` stopped them for good and exited 0. It now asks beside
any core whose log is founded and has not ended.

## What stays

- Client ids fell by 2^32 in 2 of 25 rounds of restores in format 6 with an old copy of the authority's folder. That is
  [what was left](../../decisions/4151-client-ids-and-restores-follow-the-epoch.md#what-is-left), and it is a known issue again. Nothing that survives knows the lead, and v0.5.0 needs the jump.
- Two copies of the authority's folder share no lock. In 2 of 45 rounds, runs from both at once signed twice. Once a core founded the lower charter and ended,
  and once the loser's folder called the healthy history replaced. No command was lost.
- Drafts that have served, and are put back without a reboot, are signed for but count as damaged. They must be restored again.

In 75 rounds of killed and racing runs, killed cores and empty folders, every node had exactly the acknowledged commands.
