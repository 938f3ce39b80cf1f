# A depot keeps what has arrived

## Problem

A depot's line went down just after its receiver had got 20 commands, of which the application had applied 10. The receiver restarted, and the
application got none of the other 10 until the line came back. Without a restart it lost all that had left the receiver's memory.
The spool of [0181](0181-a-spool-that-nothing-rests-on.md) had one lane, in files without names.

Writing one lane costs a third as much as relaying all four. So writing every block would about double a receiver's cost at the peak.

## Choices

Only the chosen ones were built.

| question | chosen | not chosen |
| --- | --- | --- |
| What is written | A block lingers in memory, where gossip holds it anyway. It is written if a worker still lacks it after 0.5 s, or if the stream is under 256 KiB/s | All blocks: see above. Only for named workers: the application above had no name |
| How blocks reach the spool | It is offered each piece that comes | A reader of gossip at the slowest worker's place. That would fill gaps, but a slow disk would hold back its track, and so relaying |
| The lane | Its chunks are records in the same files, with one writer and one limit | Serving it from whole blocks: at the peak a quarter as many receivers could afford a spool |
| A full spool | Three quarters stay from the slowest worker on, and the rest goes round | Dropping the oldest: a worker that is cut off can use nothing beyond a gap |
| The history after a restart | The disk has no say. Blocks must be of the node's, or, after 2 s without word, pass the signed history and the reader's position | Taking the epoch from the disk: an old folder would then dismiss neighbors and give verdicts |
| When readers use it | Whenever memory lacks the block. After 50 ms they ask the neighbors too | Only when cut off: a worker that returns would fetch up to 768 MiB again |
| Files that a clear could not delete | Names have a generation, and only the last is loaded | Nothing: blocks of two histories would shadow each other |
| The store | Records with checksums, and signatures checked at each read | An embedded database: it needs no keys or updates, and must open whatever the files hold |

Each record notes the slowest worker's index. After a restart that stands for the workers that have not been seen yet.
The block before that index is kept too, since the worker's proof names it.

## Cost

One core, one receiver and 40,000 random commands of 1 KB a second, on three processors of a machine whose host took up to 70% of their time.
The figures are the receiver's share of a processor over 8 s, and its peak of resident memory, in alternate runs of f0d67e51 and edbf4204.

| the depot's worker | before, % | after, % | before, MiB | after, MiB | written, MiB |
| --- | --- | --- | --- | --- | --- |
| None | 8.9, 9.6, 8.8 | 8.3, 9.0, 8.1 | 154, 155, 154 | 204, 173, 180 | 34 to 37 |
| Reads one rare key | 9.8, 11.3, 11.3 | 11.9, 9.2, 10.4 | 173, 189, 176 | 177, 195, 255 | 40 to 98 |
| Reads all, on the receiver's processor | 16.4, 14.8, 21.5 | 16.0, 15.8, 18.7 | 175, 177, 159 | 190, 179, 175 | 344, 279, 35 |
| Away (an earlier build, one run) | 12.0 | 14.8 | 157 | 172 | 485 |

About 35 MiB are the first burst and the lane's overdraft. The processor time does not differ by more than runs do. The memory does, by some 20 MiB.
Since then a receiver without workers lets no block linger, which was not measured.

## Wrong guesses

The first build wrote the whole peak for a worker that kept up. A second of it filled the memory for lingering blocks, and that counted as
being behind. The test had used 4 MiB/s. Now only the blocks that a worker lacks count, and the test runs at 40 and 160 MiB/s.

The writes that remained in the third row looked like the same fault. A trace showed a worker that was truly 0.5 to 1.2 s behind, on a starved processor.
So a host that is short of processor time does write.

A full spool first wrote on into the part that goes round, lost that to the lane, found room again, and so emptied the lane over and over.
Now the room ends with the reserved files themselves.
