# What the fixes of snapshots, trims and starts left

**Found by** two independent testers of those fixes, on real processes. All are open, and in the README's known issues. No fix was tried, and none has a test in CI.

| bug | cause | fix to try |
| --- | --- | --- |
| A hung core lets a trim pass a lost snapshot ([621](0621-a-lost-snapshot-beside-a-down-core.md)) | `floorOfLost` has one deadline for all its questions, and a line with no snapshot found holds nothing | A deadline for each, and hold for the oldest that still bridges |
| A lost block without commands stops readers at receivers. **Made worse by [626](0626-a-leap-over-no-lost-command.md)**, before which a snapshot bridged it | A receiver's request for an index runs into the empty blocks before it | Have the core go on at the block that holds the index |
| `backup` only warns that it lacks commands after the newest snapshot. **Made by [622](0622-one-cores-retention-refused-a-publish.md)** | It takes an index before `ReleasedBefore` for one that was given up on purpose. Status warns falsely for the same reason | Go by `TrimmedBefore`, or by the publish's `kept` |
| One short retention refuses a line's first snapshot | `keepsLogAfter` counts any retention as not keeping, and no answer as a no | Judge by what the log holds, and answer `unavailable` |
| A reader is told of a trim while the keeper of a snapshot's log restarts ([520](0520-trimmed-though-a-core-keeps-it.md)) | `KeptElsewhere` forgets that an absent core's retention stops at a snapshot | Count that core from the snapshots' floor |
| A founder that was down during a swap takes another's address ([616](../restores/0616-a-founder-that-missed-a-change.md)) | A list as long as the founders' places it, so it never asks | Ask once whenever the log has no addresses |

Leads from reading, which nobody has tried: a retention's size counts segments before the oldest index, so a core that keeps more may give up its log; a start removes the intact last segment after a missing one;
and `cores add` believes the list of an undone history.
