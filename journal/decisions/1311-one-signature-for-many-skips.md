# One signature for many skips

A filtered `Subscriber` should cost under 0.03 of a processor at peak, with what it adds to its receiver. [1101](1101-reading-some-keys.md) missed that. By a profile, signatures were 42% of the reader's time.

| option | verdict |
| --- | --- |
| Take the receiver's word for a skip | It could hide a command |
| Check a response's signatures as a batch | Not built. With a prepared key a check is 64 additions, and by arithmetic a batch of ten saves a seventh |
| Link each block to the last one's whole statement | That has the root of the packed parts. A receiver's blocks come from several cores, which need not pack alike |
| A link among the additions | 33 bytes in every piece |
| A link in the key list, to the epoch, header and key list before | Chosen: 33 bytes a block, and none in a stream without keys |

A reader checks the last outline of each response, and each excerpt. Blocks from a core's log have no link, so history costs what it did.

## Figures

Processors of `tail --key`, by `bench/filter`, three runs in turn on 32 processors. The host withheld time in all but the last run.

| | reader | added to the receiver | together |
| --- | --- | --- | --- |
| Before | 0.033, 0.025, 0.026 | 0.041, 0.039, 0.027 | 0.073, 0.064, 0.052 |
| After | 0.019, 0.018, 0.017 | 0.030, 0.023, 0.023 | 0.049, 0.041, 0.040 |

One profile of each build tells the changes apart. The chain takes signatures from 0.009 to 0.001. One timer for a response, in place of one for each block, and outlines that are sized at once take the node's handler from 0.013 to 0.009.

**The target is still missed.** No single cost is left above 0.003: unpacking the 16 wanted blocks a second, their excerpts, and HTTP/2's goroutines, writes and wake-ups at both ends. Frames in place of HTTP/2, as the Go client has for submits, would be the next step.

## A bug on the way

A list's entries could take all of the 16 KiB that readers allow, and the skeleton's hash came on top. A block of 1 MiB with 5,256 short keys had a list of 16,386 bytes, and no node would read its first piece.
