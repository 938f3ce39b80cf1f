# Three kinds of stale news

## Problem

Five of about 200,000 agreement seeds [had been left failing](0161-changing-the-cores.md). Four still did at f1c961a. The fifth, 401736 with random policies, no longer did, and had been put down to the third cause below.
No command was lost or reordered in any.

| seed | seen | cause | now |
| --- | --- | --- | --- |
| 117034 | A command was dated 1.02 s before it was sent | A status from an earlier run of its sender came 5 s late. Its echo was of the leader's earlier run, and so lay in the future. Such an echo was ignored, and the reading passed for new. With one wrong clock that made two of three | A reading is as old as its echo is far from now, either way |
| 154717 | A blackout renamed blocks that a majority had accepted | A recovering core kept each ledger for up to 2 s. Two sure cores voted meanwhile. A third core counted those votes, cut the blocks, and crashed before it had stored them. The proof was made from the old ledgers | A sure core's newer ledger replaces the old one at once, if it takes no catching up |
| 304060, 129128 | No commit for 0.9 s and 0.3 s, which the check took for time lost to leases | The leader proposed a late batch of a run that had ended. The others waited for its push, for twice the link's queue, and one late payload had made that look like 1 s | Nobody waits for a push from a run that has ended |

Each change was tried alone on f1c961a, and each has a unit test. Three of the runs stay the same up to the step at which they had failed, and 154717 up to its last recovery.

## Options that were not built

- **For 154717, always take the newest ledger.** A core that is behind would chase a moving target.
- **Stop the sure cores' votes before the proof.** That closes the gap, which is now only a link's delay between a ledger and the new ballot. It takes two more rounds in every recovery
  from a blackout. What is left needs a second crash within a sync of that moment, and gives a reader a needless `EpochError`, never other commands. `docs/api.md` lists it, and the simulator still reports it.
- **For the other two, have the check allow for a slow commit.** The clock of leases had lost nothing, but the stall was real.
