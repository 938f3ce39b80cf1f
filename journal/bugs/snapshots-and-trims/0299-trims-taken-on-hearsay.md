# Trims taken on hearsay

An independent tester of the operator's tools gave one core a later backup by mistake, and corrected that as status advised. The restored cluster then called its
commands trimmed, new ones too. Cores that have no epoch yet hear each other, and a core kept the furthest trim that it had ever been told of. It now
takes that only from cores of its own, founded epoch.

The lines beside it had the same mistake, and could lose commands. A refilled core gave up what a majority no longer served, though the core that it had yet to hear
from might keep more. So two cores without a retention, replaced in turn, could lose their history. It now waits to hear from all, and goes by the least that any has told.
While one core stays away, a refilled one may serve a few commands that v0.2.0 had trimmed.

Tests: `TestTheTrimOfAWrongBackupHidesNothingInTheRestoredHistory`, `TestARefilledCoreGivesUpNothingThatAnAbsentCoreMayKeep`.
