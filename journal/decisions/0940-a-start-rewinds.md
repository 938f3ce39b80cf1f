# A start rewinds, and cuts nothing

**The problem.** Four separate paths gave up good blocks at a start: a bad frame ended the last segment, a bad opening set it aside, a hole after the
checkpoint or in the 128 MiB before it ended the log, and a lost index hid all behind a segment's first bad frame. Three fixes had each spared one case
([501](../bugs/restores/0501-a-bad-sector-from-before-the-upgrade.md), [811](../bugs/storage/0811-a-start-cut-the-last-copy.md), the common block). All rested on "the peers have the rest".
On real processes, four spoiled bytes in each of two files passed a scrub, since it used an index in memory, and the next start cut the only copy.

**Two things were mixed up:** where agreement can go on from, and what the disk holds. Only the first has to go back. The client table cannot be replayed across a hole.
And a core must not claim a block that it cannot hand out while it may be the only one to have cut it, or the others wait for it, or leap over commands that their votes still hold.

| option | why it lost |
| --- | --- |
| Never go back, and wait for the hole to be filled | After a blackout nobody may have cut that block, and nobody can until this core answers |
| Cut, but copy the later blocks into patches | A file and two syncs for each of up to 70,000 blocks, before the core starts. The later checkpoint is lost too |
| Cut, and read the passed-over segments as a fallback | Each cut adds a second view of the log, which trims, backups and restores must all know |
| **Keep the log's end, and move a place in it** | Chosen. Offline commands ignore the place, a leap needs no copying, and one item of the log is new |

The blocks after the place are not served, and not replayed when the hole is filled. The others may have cut them anew in another branch, since this core told them that it had less.
So agreement appends them again, and each is compared with the one on the disk. That is Raft's rule for a follower's entries. It costs fetching what the disk has, once, on a damaged disk.

One search now finds a segment's blocks around any damage, for a start and for a reader without an index. A scrub drops the index from memory, so it meets what a start would.

## What each part gains

`TestAStartGivesUpNoGoodBlock` flips, zeroes, cuts and deletes up to five places, kills starts and refills halfway, and asks for every block whose own bytes are unchanged. It traces a reader to know those bytes. Of its 1,500 seeds:

| without | seeds that lose a good block |
| --- | --- |
| The search past a bad frame of the last segment | 118 |
| The search of a last segment whose opening is bad | 428 |
| The search for a lost index | 333 |
| Keeping the blocks after the place | 423 |
| Nothing | 0 |

## Wrong guesses

- **That a walk through a bad frame's items could be trusted.** Zeros read as empty items, so it can walk into a command, whose bytes may look like a block. A block's item now carries the segment's salt, which costs 8 bytes. Older segments keep the old rule.
- **That only a block's entry has a checksum of its own.** A frame's header has one too, and under some salts reads as an entry. It showed in 7 of 24,000 runs of one seed, as a repair that did not take.
- **That a peer's checkpoint could always be taken as a leap.** A test with logs that begin apart showed the trim point's follower deleting the kept blocks, as a refill's copies. It had asked where agreement stood, and not where the log ended.

## Left open

While a core is rewound it says that it lacks the kept blocks. If all others have lost one of them, their readers may be told so, until this core has leapt and repairs it.
Rot in the last frame after a reboot still looks like a torn write. The look back over 128 MiB, the common block and the patches go only with checkpoint files.
