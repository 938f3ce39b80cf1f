# Readers that `finalize` cannot know

**Found by** reading, in entry [1130](../../decisions/1130-rolling-formats.md) (W15). `finalize --check` passes although a reader without a name that is not connected,
or an archive that is not registered, cannot read the format.

**No fix is possible.** Take two clusters with the same history. Beside one, an old program lies on a disk with valid credentials, and will first run tomorrow.
No node differs, so the check gives both one answer. To fail both is never to finalize.

Recording every reader that has ever called would not cover that program. It would also fail the check for each old `tail` that somebody once ran,
with nothing to retire it by. A name, or an archive's registration, is that record for those who want one.

The check said that "all nodes, subscriptions and archives" read the format. It now says only what it knows: named or connected subscriptions, and registered archives.
A reader that it misses stops at the first block of the new format with an error that says so,
delivers nothing wrong, and goes on from there once it is upgraded.
