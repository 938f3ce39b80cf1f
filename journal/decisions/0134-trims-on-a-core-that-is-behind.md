# Trims on a core that is behind

With the operator's trim in the log, a replaced core ends up trimmed like the others. But it refills from a checkpoint before the trim, and serves readers
meanwhile, which may be for hours. So does a core that was down, now that a trim no longer needs all cores. Both would serve commands that had gone for good.

| option | verdict |
| --- | --- |
| Serve nothing until caught up | The receivers of a region that returns catch up from its own cores, so that one copy crosses the long link |
| Refill from the peer's oldest block | There is no client table for that point, and it does nothing for a core that was down |
| Trim on a peer's word | It would delete on something other than the core's own log |
| Hide on a peer's word | Chosen. A status has one number more, and comes before any block |

`TestACoreThatMissedATrimHidesItsCommandsBeforeItHasCaughtUp` holds the core's syncs, so that its log never reaches the decision.
A core that hears no other cannot know, and serves what it has.

Trims of earlier releases are not taken into the log. `meta` does not say whether an operator or the core's own retention made one, and cores may
have different retentions: the shortest would then delete for all. The changelog says to repeat the last trim.
