# A clone of an archive's volume

An independent test of the operator's tools, by a model, cloned a registered archive's volume block by block, and ran a writer
on the clone, under the same path on another machine. The cores then trimmed what the original lacked.

Since [2200](../../decisions/2200-a-report-is-no-licence-to-delete.md), a `trim` beside the original looks at that, and is refused. But the
clone's writer still answers for a retention, and for a trim while it follows.

No fix is possible for a whole cloned machine. To the writer and to the cores, a clone is exactly the original volume attached to a new machine, or
mounted by a new container. Both are ordinary, and must go on working. The host's name in the mark would refuse them all, and
miss a cloned machine. What does hold is that the store which answered has every command that was deleted. And the one that was left behind
answers for nothing that it lacks. The manual says how to part a clone from its original.

A second reading, by a model, holds that for a volume alone, answers could be bound to the credentials that registered the archive.
Entry [2651](2651-a-store-knows-its-writers.md) does that.
