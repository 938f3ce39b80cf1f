# The fourth independent check

This repeats [the second](0109-the-second-independent-check.md), after the gossip was rebuilt and after spools, zones, stores, leases over JSON and changes of the cores
were added. The promises were listed from the interface and the docs. The protocols' code was not read.

## What the check lacked

| gap | now |
| --- | --- |
| The audit's receivers had no data folder, so no run had ever read a spool | Each has one, of 8 or 256 MiB |
| A spool's disk may lie | The fault `rot spools` kills some receivers, and meanwhile flips bits in the others' spools, copies stretches to wrong places and cuts them short |
| No node had a zone | Three in four have one, which says nothing true of where they are |
| `drill cores` failed if a new depot dialed a removed core and was told that it is revoked | That answer is right. It is allowed, for that core, until it has been added again |

A stale spool cannot be tried: its files have no names, and end with the process. Receivers were killed and started again on their folders in every run.

Three things were tried by programs that were written for this check, and are not kept:

- **Applications.** Six `Store`s of two applications, which fail before and after their commits, sleep through trims and are wiped. Twelve callers contend for three leases
  over JSON, at any of five receivers. Cores and receivers are killed and paused, at times all at once.
- **A new set of cores.** An earlier release founds three cores and fills them. This version grows them to seven, replaces every founder, moves three, and shrinks to three,
  with a kill or a blackout at each step. One `submit` and two `tail`s run throughout, and every line must come back at its index.
- **A fleet on one machine.** 105 receivers, a quarter with rotting spools and a tenth with random tuning. A third at a time are away through a blackout.


## Result

At f85cdba there was no wrong answer: in four audit runs with liars, random tuning, thin links and the data of both earlier releases, in four drills, in the three trials above, and on 11 machines with real power cuts.
On those machines, which were 88% busy, 364,000 of 23.6 million owed deliveries were late, by up to 4.2 s. Gossip has changed since, and no result of a later check is recorded.
