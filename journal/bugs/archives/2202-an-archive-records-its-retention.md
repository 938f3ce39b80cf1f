# An archive records its retention

An independent test of the archive, by a model, found two ways in which its retention lost what somebody still wanted.

**Of two writers, the shorter `--retain` deleted for both** (L7). Each applied its own flag, and the archive recorded none.

Now a writer stores its span under `retentions/`, and every pass goes by the longest. A follower without the flag stores "all",
unless the archive has a span already. A writer with a shorter one still stores everything, and then fails or has status warn, so
that no store fills unnoticed. `--shorten-retention` lowers the record, as it does for `cores remove`.

Records that lapse unless their writer renews them would have needed no flag. But a writer that is down for a weekend would lose
its history, and no timeout may give up data.

*Cost.* To lower `--retain`, or to give a follower its first, now takes one run with the flag. Writers of v0.4.0 ignore the record.

*Test.* `TestAWritersRetentionHoldsBesideAShorterOne`.

**No writer fetched again what the retention had cut,** though a snapshot was later published at an index before the cut, and
the cores had the commands. A start could only move on.

A start's name begins with a rank, which old copies of the disks already used to move it back. So any writer now copies the blocks
from where the cores begin, and then stores a start with the next rank. The retention rests meanwhile.

*Cost.* It copies all that the cores have before the cut, and the next pass deletes what is not needed.

*Test.* `TestARepairFetchesTheCommandsThatASnapshotNeedsAgain` kills the writer at each step.
