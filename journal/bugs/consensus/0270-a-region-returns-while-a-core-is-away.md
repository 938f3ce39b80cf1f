# Six of seven cores ran, and nothing committed (K35)

**Found by** a review of the release.

**Cause.** With one core away, a region of three that had rebooted could hear neither four sure cores nor all.

**Fix.** It was already made: a core that stays away is [set aside](../../decisions/0160-setting-a-core-aside.md), so that [three witnesses](../../decisions/0184-one-quorum-struck-out.md) can vouch for the region.
The reproduction was run again, and commits resume by themselves.

**What remains.** A region that loses power before the absent core is set aside, or while it is not the covered one, still waits for that core or a spare.

**Test.** `TestACoreThatWasSetAsideStandsInForARegion`.
