# After a rollback, a state with undone commands passed for current

**Found by** an independent test of current reads, by a model. Old copies of all disks were put back. Until the next
command the read index had the old epoch, so a state that was further on in that epoch was "past the index, with the same
epoch". `Sync` passed one too, if it took the undone commands while the call was under way.

**Cause.** A branch of empty blocks names no position, so the answer did not show it.

**Weighed.** Giving the read index the branch's number. Every sound state would then wait for a command after each blackout,
also in programs of v0.4.0.

**Fix.** The answer also has the epoch of the commands that follow, and a state that is further on must have that one.
`Sync` and the Python example go by it. A program that compares for itself by the earlier rule stays open to this, and so
does a reader at a receiver of v0.4.0, which drops the field. The finder's script uses that rule, and still fails.

**Tests.** `TestSyncPassesNoStateThatTakesUndoneCommandsMeanwhile`, and `TestSyncPassesAStateThatHasNoCommandSinceABlackout`
for the other side. My first staging read the undone command at a cut-off depot, which did not serve it.
