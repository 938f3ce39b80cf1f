# A half-copied archive of two epochs was begun anew

An independent test of the archive's fixes, by a model, ran a writer at a copy that had an earlier epoch's blocks or receipt, and not its
manifest. The writer began the later epoch at the cores' trim point. The commands before it stayed hidden once the copy was complete, and
`verify` passed. The same was suspected of an archive that is not registered, and staging showed it.

**Cause.** Entry [2662](2662-a-half-copied-archive-was-begun-anew.md) asked whether an archive is new only if it had no other epoch, and
left the rest to the code that joins epochs. That takes a damaged epoch for none, as readers must. It also took an archive for new unless
something showed a past, which is just what a copy may lack.

**Fix.** Two rules.

- An epoch begins after trimmed commands only if the earlier epochs account for them, the archive is new, or an operator gives them up.
  An archive is new only while it says so: a writer that finds an empty store writes `.new` before the id, and empties it with the first blocks.
- A start that began an epoch is marked, and yields to a lower start whose runs it would hide. So a finished copy shows all that it has, even
  if a writer found the store empty, or was given `--accept-gaps`.

| option | why not |
| --- | --- |
| Only the writer that made the id may begin | A first writer could no longer be killed |
| Delete the mark | A writer without a retention needs no right to delete, and a test says so |
| Mark a start by its content | `verify` would have to notice harm to that content |
| `verify` fails on two starts | A mirror that never deletes has many, and is sound |
| Always ask if no epoch leads to the new one | A restore to before the archive's start would stop its follower |

**What no rule can tell.** A store to which nothing was copied is a new archive, unless the cores know the name. A copy without any of an
earlier epoch looks like one whose retention has passed it. Each restores whole, and `verify` prints where it begins.

**Cost.** One run with `--accept-gaps` is needed if the cores trim in a formatted epoch before its first writer comes, or if a first
writer of v0.4.0 was killed before it stored a start. Readers of v0.4.0 still go by the highest start.

**Tests.** `TestAWriterAtAHalfCopiedArchiveHidesNothing` tries each combination of seven missing parts.
`TestAWriterGoesOnAtAHalfCopiedArchiveOnlyWithConsent`, `TestAFirstWriterThatIsKilledLeavesANewArchive`.
