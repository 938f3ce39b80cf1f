# A last disk and its last second (L2)

**Found** by an independent test of restores, by a model. Entry 1801 had left this: a disk that lost whole frames, or a new segment, from
after the last note was restored without a question.

**Cause.** The note was up to a second old, and a log that reached it passed for whole. That read a lack of evidence as a yes.

**Fix.** Entry 1801 held that only a second sync for each vote could close the gap. But no sync is needed to know *whether* the note is exact.

- Each append writes its end into `reached`, without a sync. During the same boot that is exact, and a stop syncs it.
- The note names the boot while the core runs. After a crash of the machine it proves nothing, so `backup` and `restore` ask. So they do if it is unreadable or, from format 6 on,
  missing (`TestADiskOfFormat6WithoutItsNoteTakesConsent`, after an independent test).
- A start keeps that doubt, and that of a short log, until the core is sure. Otherwise the start after a power cut would wipe the evidence.

**Weighed.** Asking after every unclean end would ask after each `kill`, and teach people to say yes. The mark is exact too, but the offline
commands do not know its folder.

**What went wrong.** The audit's disk allowed only appends. So the note had never been rewritten there, and its cores now exited. That disk now lets a first sector be written again.

**Tests.** `TestACutBetweenFramesAfterTheLastNoteTakesConsent`, `TestAnIntactDiskTakesConsentOnlyFromAPowerCutUntilItsCoreIsSure`. The marked form of
the first also wanted the *intact* disk restored unasked after a power cut. Without a second sync the two cannot be told apart.

**Cost.** One write of 53 bytes to the page cache for each sync of the log, which was not measured. The backup of a disk that has been through a
power cut asks, even if it is intact. A folder of v0.4.0 has no note, and is taken as before.
