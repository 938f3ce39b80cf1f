# An attempt that has ended stays ended (W11, W32, O11)

**Found by** independent tests of leases, by models, and a second reading of the argument that W11 had no fix.

**How it showed.** A caller repeats an unanswered `Acquire` at a second receiver, works, and releases. The first call then
arrives, and takes the name for its whole term, for nobody.

**Cause.** Only `withdraw` left a trace in the table. No verdict could change, since `replica` was not told a command's
format, and replicas of two releases must agree.

**Fix.** `Command.Format`. From format 6 on, the table remembers a released id for a day, and rejects it. It does the same
for withdrawals before the last 4,096, and for an id that another holder has. That replaces the earlier fix of W32, in
which the table granted such a request and the client gave the lease back, if it lived that long. So W32 is back for a
cluster that stays in format 5.

Releases have a list of their own, or a busy name would push the withdrawals out. Ids that the Go client draws for itself
are not remembered: its requests keep their order, and `Hold` asks again under the same id.

An independent test, by a model, found that I had reused a member's name in the table's JSON for another shape. A table that the
earlier fix had written could not be loaded. The member has a new name, and the old one is ignored.

**Cost.** About 45 bytes of a snapshot for each lease that was released within a day under a caller's id, up to 12 MB.

**Still open.** A table of bounded size must forget some id, and a caller's id does not say when it was drawn. So a repeat
that comes over a day later, or after 262,144 others, looks new.

**Tests.** `TestALateRepeatTakesNoNameAfterItsRelease`, which was marked as failing, and
`TestEachRequestIsJudgedByItsOwnFormat`.
