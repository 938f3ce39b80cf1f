# A start cut the last copy

**Found by** independent testers of trims and starts, in part by reading ([643](../snapshots-and-trims/0643-what-the-last-fixes-left.md)). Tests of three cores then showed it. **Fixed in part.**

**How it showed.** One core kept more than its peers. A flipped bit or a missing segment made its next start give up every later command, also those that the peers had deleted.
The lead that "a start removes the intact last segment after a missing one" is the same cut: the start removes no file, but the checkpoint that the emptied log then takes does.

**Cause.** A start ends the log at damage after the checkpoint, or up to 128 MiB before it, since the core may be the only one to have cut that block. It counts on the peers for the rest.

**Fix.** Once all other cores have deleted a block that this one is set to keep, it stores a checkpoint and notes that block as the common one, as it does for a block that all have lost. Damage up to there then costs only its own blocks.

**Tests.** `TestAStartKeepsTheCommandsAfterDamageThatNoOtherCoreHas`. An earlier try left a core that had lost its old segments waiting with nothing to protect. Here such a log still ends at its base, and catches up: `TestACoreThatKeptMoreAndLostItsCommandsCatchesUp`.

**Cost.** Such a core has one barrier agreed, stores one more checkpoint and may begin a segment, each time that all its peers' bases have moved on.

**Still open.** What the peers delete while the core is down, or in the moment before it stops. A start cannot know of it, and cannot replay the client table across the damage.
A fix would keep the later blocks aside and join them to a peer's checkpoint. Test: `TestAStartKeepsTheCommandsAfterDamageThatPeersDeletedMeanwhile`, marked.
