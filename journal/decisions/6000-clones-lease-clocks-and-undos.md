# What could still be mended of clones, lease clocks and undos

Entry 5900 marked each remainder that 5100 to 5201 had named without a proof. These had a design. [6001](6001-limits-of-clones-undos-and-workers.md) has the others.

| problem | cause | now |
|---|---|---|
| Before `finalize`, a clone passed if the original had since got no command, with `--register` on a new machine, or after a restore | The last report was compared by index, within one epoch, and only after the move had been granted | By its block's time, over all epochs, where the token is checked. Each run moves that time, and it never falls within a history |
| A clone that was mounted under a follower released commands | The follower trusted its own memory of the token | Only the store counts. The follower goes on copying, and status says what to do |
| A store that took no token stopped all trims | Each answer needed a new token | A token's name has the index that the store had reached. Every copy that can still win has those commands, so they may go without an exchange |
| `verify` excused an epoch of which only `witnessed` was left | That is what v0.5.0's retention leaves | It also leaves its span under `retentions`, and that is required too |
| A fast clock dated a lease call too late | The later of the machine's clock and the replica's time counted | Only the replica's time, less the call's age. That is never too late |
| An `EpochError` passed for "undone" | Its text and fields did not say otherwise | It says that the cluster cannot tell what comes back, unless `Gone` is set. Only `await` can set that |
| A read index had no hash | Entry 5102 thought that ticks would have to carry it | A core makes the read index, and its sequencer has seen the block |

**A replica that is far behind** dates a call too early, which is why 5201 took the machine's clock. Such a call is refused, and the verdict brings the replica
up to date. So it is dated again, and asks once more. That costs one command, and only once 262,144 such attempts have ended.

**An idle follower** now reports each run, about once a minute, where it kept quiet about empty blocks. I had feared that this would feed itself. In 6 idle minutes of
virtual time the archive gains 6 objects either way, and the log of format 6 gains 222 empty blocks in place of 37. With tokens it gains 401 in place of 395.

**Cost.** Before `finalize`, a store that is put back to before its last run needs `--replace` even if no command came between. From then on, so does
one that is put back under a follower.

## What failed, or was not taken

- **End the follower at an outdated store.** Two tests of stores that are put back failed, rightly: it would stop copying, and would not resume when the right volume returned.
- **Let a store without a new token release all that it has.** A clone could store commands, fail at the token, and release them. Its original would then win, with a gap.
- **Answer only while a session lasts.** One that cannot store a run fails at once, and cut the answer off. One run of the test in 20 showed it. A writer now answers after each failure too.
- **Put the token's index into its rank.** The loser of an exchange could then outrank the winner.
- **Take the read index's hash from the newest block.** That is often an empty one. The test passed once, and failed on its second run.
- **Set `Gone` for readers after a restore from a backup.** A fork does not say whether it came from a last disk, and receivers know only the forks in a tick.

## Left open

Before `finalize`, a clone passes under a running follower. That needs a record which the follower's own reports do not overwrite, and is no limit.
