# Checkpoint files, and holes

**The problem.** 21 bugs came from checkpoints in the log and from patches. Each core made its checkpoints where it happened to. A start looked 128 MiB behind
the last one, unless a "common block" said not to. A core had four lists of what it lacked, and two loops that asked its peers over HTTP. The simulator ran none of the repair.

## Two rules

**A checkpoint is stored only once a quorum has stored its block.** The look back existed because a core might be the only one to have cut a block ([940](0940-a-start-rewinds.md)). The statuses
say when that is no longer so. So the look back, the common block and urgent checkpoints go, and no vote waits for a checkpoint.

**A core tells its holes in its status.** Who has a block, whether a removal must wait, whether to leap and whether readers get an error then all follow from the view.
They moved into the machine, where the simulator deals them. A `Lack` answer to each request was weighed: it needs a record of who said what, and rules to forget it, as before.

## Where the plan was overturned

| planned | built | why |
| --- | --- | --- |
| Keep the checkpoint at the trim point, and the newest two | Also the first in each segment, thinned in logs of over 2,048 | A trim can land anywhere. Without one close by, it must replay all that it deletes, and cannot cross a hole |
| A refill is one large hole | It is one only if the peer has no checkpoint at its first block. The same cursor does both | A replay checks each block, and makes the older checkpoints again. Otherwise, once every disk was replaced, no core could restore to before that |
| No cuts at a start | The rewind stays, for a hole after the newest checkpoint | Nothing can be replayed across that hole, and no peer may have cut the block |
| No patches | Fills: segments of up to 8 MiB of blocks | Rewriting a segment takes 128 MiB of a disk that may be full, and its index lies in the next. A fill has the segments' writer, reader and watch |

Earlier formats are read through a file system that shows them converted. So the offline commands write nothing, and the converter only copies what that view makes up.

## What it cost

**It is not smaller.** Outside tests, `core` lost 401 lines, and `store` gained 397, `paxos` 242 and `record` 76. The converter is 270 of those. Checkpoints in files can
be deleted or damaged by themselves, and that took code of its own.

## A start

`BenchmarkStart`, on a shared machine, and in the first two rows a file system in memory. 20 TB are 149,000 segments.

| | 2 TB | 20 TB |
| --- | --- | --- |
| Six listings, and a checkpoint for each segment; machine very busy | 4.4 s | not run |
| One listing, and thinned checkpoints; machine busy | 0.48 s | 2.1 s |
| The same on a disk, in the page cache | 0.23 s | 1.2 s |

## A nearly full disk

A core learned of a trim only by storing every block up to that decision, and a core that had filled its disk could not start. Two changes, and the test fails without either:
catching up takes at most half of the free space at a time, and a core that is short of disk makes any trim that a peer has made.

## Wrong guesses

- **That the simulator would notice.** It passed while no checkpoint was ever stored, since one call was missing. Eighteen tests of the server failed.
- **That a hole could be measured without a lock.** It can, but a trim during the search made the hole reach to the end of the log, and a fill gave one that lacked its own block.
- **That a trim only moves forward.** A rewound log ends before its oldest block. An assertion showed it in one of 3,000 seeds.
- **That the planted defects were found by design.** Two need a publish to cross a sweep or an expiry, and with other draws one went unseen for 900 seeds, the other for minutes. Those chores now dawdle: seeds 25 and 182.
- **That a bad frame with no header after it was torn.** Damage that runs to the end of the file leaves no header either, so a backup of the last disk lost acknowledged commands with only a note.
- **That the first 128 holes were enough to tell.** With 160 blocks lost on three real cores, a reader of the last got no error, and a refill had not voted after 60 s. A higher bound only moves that.
  Each status now tells one page, and the peers put them together: the error takes 0.5 s, and the refill 1.3 s.
- **That fills are few.** After an upgrade and a trim, a refill's whole log is fills. The leader measures a size for all cores and counted only segments, so under that core all three
  grew to over 1,100 MiB with a retention of 600 MB. Fills now count where they outweigh their segment. Adding both would delete too early after a repair.
- **That only catching up fills a disk.** With 7 MiB free, a repair took it all. The core exited, and could not start to make a trim. A fill now waits for twice its size.

## Left open

The converted checkpoint is taken on trust to have had a quorum. The simulator never spoils one block on all cores, so only tests of the server deal a leap.
