# After a vouch for a copy, the former machine undid a commit (K7)

**Found by** reading (entry 26), and shown by an independent tester of snapshots and recipes.

**How it showed.** A core's folder was copied to a new machine and vouched for. Later the former machine, which had not rebooted, made a majority with a core that had
never heard of that. Two commands were acknowledged at one index.

**Cause.** The original still had a good mark. A recovery fences it, since a majority stores the new incarnation. A `vouch` asks nobody.

**Fix.** The two that commit wrongly see only a plain restart, which must work, so the `vouch` has to give way. `meta` now says on which machine and at which path the mark was last kept.
On that machine `vouch` removes the mark, wherever it lies. On another it refuses. Its help has always said to vouch on the core's own machine.

**Cost.** A disk that was moved to another machine cannot be vouched for. It recovers as usual, with an empty spare for each core that cannot return.

**What remains.** Machines are told apart by `/etc/machine-id`. Two that share one, or containers that have none, pass for one machine. [Journal 502](../storage/0502-a-vouch-for-a-copy-of-the-files.md) narrows that.

**Tests.** `TestVouchRefusesACopyOnAnotherMachineUntilItHasRecoveredThere`, `TestVouchForACopyVoidsTheMarkOfTheOriginal`.
