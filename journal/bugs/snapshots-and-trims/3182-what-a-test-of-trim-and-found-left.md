# What a test of the fixes to `trim` and `found` left open

**Found by** an independent test of entries 3100, 3101 and 3160, by a model, on real processes. No fix was tried.

| how it shows | new with the fix | cause |
| --- | --- | --- |
| If only a follower can read an archive, and its look takes 40 s, 11 runs of `trim` in 11 failed | Yes: a second run used to succeed | A run waits 30 s, and each now asks anew |
| A repeated `found` fails on a read-only authority folder without `outranking.txt`, 3 of 3 | Yes | It writes that file before it announces |
| `found` exits 0 beside old disks that were put back after a signed restore had served, 2 of 2 | No | It takes a signed restore of this very epoch for given up |
| Half a copy with the id and a late `.new` passes for new once the original is released, 2 of 2 | No | The mark is emptied only where there is no id |

None of these four has a marked test. The two fixes stay, since each ends a loss or a wrong yes, and their regressions only refuse.

**A second reading** found one changed test looser: `TestFoundPassesAfterAFormatWasSignedInVain` no longer covers an unused `format --authority`, after which `found` now fails.
That case is back as `TestFoundPassesAfterAnUnusedFormatWithTheAuthority`, expected to fail.

**Leads.** The pending call of a paused `trim` seemed to decide some seconds after a loss. No test fails without the check for staleness in `keepAnswering`.
