# A late mark let a copy without an id pass for a new archive

An independent test of the archive, by a model, found this. [3061](3061-a-refused-first-writer-leaves-the-mark.md) tells how it showed.

**Cause.** The writer of the copy believed `.new`, which a late first writer had left at the original.

**Fix.** A new archive gets its id before any object but the mark. So a writer that finds objects, and after that still no id, empties the mark before it makes one.
It reads the id after the listing, so it does not take another first writer's work for a copy.

**Not chosen.** To have the refused writer empty the mark: it may be killed first. To have a follower do so: none may be running.

**Cost.** Two more requests at a store with objects and no id. Whoever deletes the id of an archive that has no blocks yet needs `--accept-gaps`, if the cores have trimmed.

**What stays.** The original keeps the late mark until its next session. A copy with that mark and the id, but no epoch, is refused only if the cores know the archive
([2909](2909-a-copy-without-its-first-epochs.md)).

**Test.** `TestARefusedFirstWriterLetsNoHalfCopyPassForANewArchive`.
