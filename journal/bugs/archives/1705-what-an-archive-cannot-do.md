# What an archive cannot do

These come from the manual (L6, L7, S5).

**Damage that is first seen after the cores have trimmed is final.** No fix is possible with one copy. Holding the cores
until a run has been read back was weighed. But it moves the last check, and no more: an object is kept for months, and may
rot the moment after any check, or after the trim. A bucket already checks each upload against its MD5, and a folder's
fresh file would be read from memory. What helps is a second registered archive, which a cluster can have. A writer that
does find a loss now holds the cores until it is mended ([1700](1700-an-archives-id-stands-for-one-place.md)).

**Of two writers, the shorter `--retain` deletes for both.** The flag is an order to delete what is older. This stays open.
It was first thought to have no fix, since a store cannot tell a second writer from the first one with a new setting. A second
reading, by a model, holds that storing the retention in the archive would fix it. That was not tried.
Test, expected to fail: `TestAWritersRetentionHoldsBesideAShorterOne`.

**A snapshot that comes and goes while no writer runs is missed,** and so is one that is replaced between two looks
of a writer that follows. This stays open. The cores remove the bytes of a
snapshot that no line names, so holding them needs a list of replaced snapshots in the facts, and thus a new format. A
stalled writer would then fill the disks with snapshots too. No command is lost, a restore says what it lacks, and the
retention now keeps the earlier snapshot and the commands that lead from it.
Test, expected to fail: `TestARegisteredArchiveGetsASnapshotThatIsReplacedWhileNoWriterRuns`.

**A revoked core's key can forge an archive** (S5). This stays open too. Refusing all that such a core signed would fail
sound archives, since a removal revokes. A block's time is the signer's own word. Demanding a good core's signature on the
last run would fail an archive that has ended, and prove nothing of earlier runs, whose chain is no cryptographic hash. A
fix needs such a chain, or the authority's signature over what a core had signed when it was revoked. `verify --cores`
does refuse a forgery under a new id.
Test, expected to fail: `TestAnArchiveThatACoreSignedAfterItsRevocationIsRefused`.
