# A restore takes the highest ballot (L20, L5)

**Found** by an independent test of restores, by a model. A restore from one disk had an acknowledged command. With a
cut-off leader's disk beside it, that leader's undecided commands took its index, and nothing asked.

**Cause.** Among sources that end in accepts, the longest led. A backup did not even keep the ballots.

**Fix.** A folder, and a backup's note, give each accept's slot, ballot and a digest of its value. The source leads whose
accepts stand furthest against higher ballots (`restore/accepts.go`). If the result leaves out commands that another
source accepted and no decided block overrules, the restore asks. That also covers backups of v0.4.0, which have no
ballots. v0.4.0 ignores the note's new fields.

The same code had a second fault: blocks that old copies of the disks had undone overruled the accepts of the later
branch, if they went further. They no longer count.

**Weighed.** Merging batches slot by slot would need a new object in each backup, and gains nothing: a core votes in slot
order and stores every value that it applies, so one disk has the whole run. Not asking when the sources are a majority
needs proof that none of them is an old copy, and there is none.

**L5 has no fix.** Take a leader that is cut off and accepts X for a slot. In one run its messages still got out, and X
was acknowledged through another core. In the other they did not, and Y was. Its disk has the same bytes in both, and if
it is the only one left, no copy of Y exists. To drop X loses an acknowledged command in the first run, and brings back
nothing in the second. So X is kept and listed as `accepted`, and the epoch parts before it, so a reader of Y is told.

**Tests.** `TestTheHighestBallotStandsAmongTheDisksAccepts`, `TestBlocksThatWereUndoneOverruleNoAccept`. The fix's own
trap is held by `TestAHigherBallotThatRepeatsSomeAcceptsDropsNoOther`.

**Cost.** A script that restores from disks that disagree needs `--yes`.
