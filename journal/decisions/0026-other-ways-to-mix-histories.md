# Other ways to mix histories

These were found by reading, after [the epoch had become an identity](0025-naming-a-history.md).

| where | what went wrong | now |
| --- | --- | --- |
| Repair | A damaged block was replaced by any core's block of that number, and then signed. Reproduced | A block says its epoch |
| `vouch` | The disk's former host stayed sure, and made a majority with a core that lacked the last commits. Reproduced | `vouch` takes a new incarnation |
| `vouch --accept-loss` | It dropped commits and reused their indexes in the same epoch | Removed. A backup and a restore do the same, and tell readers |
| An empty core | It took the first epoch that it heard of, also that of a core which had missed a restore | It takes a majority's, or the only one |
| Client ids | Two restores of one backup handed out the same ids | The opener adds the distance between the two epochs' numbers |
| Receivers in a later epoch than the cores | They dropped every core for good, and readers waited for ever | They follow a core's tick once their own epoch is silent, and readers get an error |

Checking a repair against the sender's last status would have been less code. But statuses and blocks come on different connections, so
the last status may be that of the sender's previous process.

A receiver first went back only on a second, newer tick from a core. That takes a second dial, which the overlay puts off: the test took
12 s to over 100 s. Now one tick starts a timer. That still left 9 of 90 runs stuck: a new receiver was lured into the dead epoch by an old one, and
from then on dialed only receivers. So another receiver's tick makes it join afresh, through its seeds. Then 5 of 90 were stuck, since
the core turned the receiver away before any tick. Now a core begins each connection with one, and 120 of 120 runs end within 13 s.

After a `format`, client ids begin at 1 again. Starting them at the epoch's number would add 6 bytes to every command. A client of the old
history that meets its id in the new one is still never acknowledged for another's bytes.

A former host that meets only cores which never heard of the `vouch` can still make a majority with them. The recipe's first step, to keep the
old machine off or revoke it, remains.

**A wrong guess:** that a core which was restored alone should make the others withhold their history once they lose their majority, as a later
epoch does. It has founded nothing, so their history stands.
