# A trim freed nothing on a small disk

A tester filled a disk that had 110 MiB beyond the reserve, and trimmed the whole log. Submits stayed refused, with the advice to trim.

**Cause.** Space is freed by whole segments of 128 MiB or more. The log was one open segment, and a core that refuses submits never ends it.

**Fix.** The core tells its log how much room it has, four times a second, and a segment takes at most an eighth of that, or 1 MiB. The limit also holds for the open segment,
so that ends when another program takes the disk. A trim's base may hold four segments, so a trim of all frees at least three eighths. With 1 GiB of room or more, nothing changes.

| option | outcome |
|---|---|
| End the segment at the trim | Not built. The log's first block is then still in the old segment, and a trim that keeps one command, as beside an archive, frees nothing |
| Size the segments once, at the start | Not built. Room also shrinks while a core runs |
| Copy the blocks that stay into a new segment | Not built. It needs room on a disk that has none |

**Cost.** More files and more checkpoints on a small disk. A log that the last release has filled and wholly trimmed in one segment still needs space once.

**Test.** `TestATrimFreesRoomOnADiskThatHoldsLessThanASegment`.
