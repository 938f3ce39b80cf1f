# A fourth reading of the changed tests

This covers 82cbd88 to e5c0b60, and goes on from [1250](1250-a-third-reading-of-the-changed-tests.md).

## What had become weaker

| where | how |
| --- | --- |
| `OneList` | A move that was made from an old list passed, if its address was new |
| Chores' errors | Damage excused a failed fill or reread. A publisher's failed write is only traced, and one excused error covers all that are joined to it |
| The largest commands | The bounds are stricter, but the expected failure rested on seed 206 alone, which `Feasible` refuses. Of seeds 212 to 311 it accepts 94, and **6 of those are late, by waits of up to 2.6 s.** So "all 28 are on time" holds only for those 28 |
| Scenarios' targets | Copies went from 1.03 to 1.05 in six. The peak's p99 went from 75 to 90, and the storm's from 95 to 105. Others were tightened |

The test of short queues requires what it did: six seeds at 15 ms. All 40 pass, in 75 s of processor time. The known issue gives the longer pauses.
Its "2 of 80" pools two regions, and both are among the east's 40.

## The chain of outlines

By reading, a receiver can neither hide a command nor move a position. The last outline of a response and every excerpt need a signature.
A link covers the epoch, the header and the key list, and a position is made of the first two. It does not cover a skipped block's layout, seal,
other additions or body's hash. A `Subscriber` uses none of those, but such an outline must not be passed on as verified.

## Arithmetic

The thin link's T/(s - 2), draw 182's 1.5 and 2.2 s, and the short host's losses add up. None is claimed to bind every protocol.
The known issue's "48 of a link" without BBR are those between two nodes, so a quarter of the peak is no limit of the long link itself.
