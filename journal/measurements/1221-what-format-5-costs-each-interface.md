# What format 5 costs each interface

Each interface was timed at 2c955e5 and now, three times in turn. One core, one receiver and the caller shared two processors of a crowded machine, with the log in memory.
The commands are random base64, which packs only to three quarters and so is a bad case. Those of `bench` are random bytes, which are not packed.

A cell has the median rate, the worst in brackets, and the median CPU-seconds of all three processes for that many commands: before → now. Runs differ by a fifth.

| | 500,000 of 100 B, in thousands a second | 100,000 of 1 KB, the same | 100 of 1 MiB, a second |
| --- | --- | --- | --- |
| `submit` | 408 (405), 1.9 → 365 (254), 2.3 | 111 (104), 1.5 → 109 (106), 1.6 | 160 (139), 1.1 → 92 (83), 1.9 |
| `submit --session` | 369 (364), 2.1 | 76 (74), 2.2 | 91 (88), 2.0 |
| the same again, which skips all | 2,617 (2,130), 0.2 | 549 (442), 0.2 | 676 (624), 0.2 |
| `submit --key` | 282 (273), 2.8 | 77 (60), 2.3 | 106 (106), 1.7 |
| `bench` in Go | 424 (370), 2.3 → 431 (368), 2.3 | 84 (75), 2.7 → 84 (81), 2.4 | 114 (94), 2.1 → 122 (103), 2.1 |
| `bench` in gRPC | 374 (329), 2.7 → 356 (329), 2.6 | 74 (71), 2.9 → 86 (82), 2.5 | 104 (98), 2.3 → 108 (87), 2.6 |
| `bench` in JSON | 4.2 (3.9), 265 → 3.7 (3.5), 278 | 4.2 (3.0), 49 → 3.5 (3.3), 59 | 60 (56), 3.5 → 52 (49), 4.1 |
| `tail` | 1,755 (1,749), 0.4 → 1,388 (1,311), 0.6 | 219 (217), 0.7 → 221 (216), 0.7 | 180 (156), 0.9 → 167 (137), 0.9 |
| `tail --json` | 1,179 (1,084), 0.6 → 1,125 (1,116), 0.6 | 166 (138), 1.0 → 216 (208), 0.7 | 136 (134), 1.1 → 126 (123), 0.9 |
| `tail --key`, which skips all | 2,170 (1,673), 0.4 | 252 (230), 0.7 | 367 (191), 0.4 |
| history, embedded | 1,894 (1,845), 0.4 → 2,109 (1,491), 0.3 | 286 (274), 0.5 → 278 (249), 0.5 | 308 (295), 0.5 → 175 (121), 0.6 |
| history, `Subscriber` | 2,065 (1,837), 0.4 → 1,552 (1,459), 0.5 | 243 (207), 0.7 → 224 (179), 0.6 | 237 (171), 0.7 → 148 (134), 0.8 |
| history, gRPC | 1,057 (932), 0.8 → 659 (627), 1.3 | 188 (153), 0.9 → 175 (142), 0.9 | 187 (168), 0.8 → 152 (147), 1.1 |
| history, JSON pages | 86 (76), 7.0 → 71 (66), 8.1 | 39 (35), 3.1 → 36 (35), 3.4 | 62 (55), 2.0 → 64 (61), 1.9 |
| history, JSON stream | 131 (122), 4.6 → 105 (104), 5.9 | 55 (47), 2.3 → 47 (46), 2.7 | 91 (83), 1.5 → 91 (75), 1.6 |
| `export`, after the change below | 1,324 (1,047), 0.5 → 1,361 (1,292), 0.5 | 195 (175), 0.6 → 206 (166), 0.6 | 249 (218), 0.5 → 214 (183), 0.7 |

## Export

It had the worst gap: 806,000 commands of 100 B a second, for 1,349,000. It now unpacks, and prints a sender and a key, all on one goroutine. These are medians of 15 runs in turn,
on a million such commands, with the worst in brackets. The gap was smaller in this hour, with less load on the machine.

| | seconds | CPU-seconds |
| --- | --- | --- |
| 2c955e5 | 0.75 (0.84) | 0.81 |
| Before | 0.87 (0.96) | 0.93 |
| Without a batch of commands for each block, which a profile had blamed for the collector's 15% | 0.84 (0.98) | 0.95 |
| And with the fields that lines share formatted once, which `tail --json` gains too | 0.80 (0.85) | 0.88 |
| And with a goroutine that unpacks ahead | 0.58 (0.89) | 0.83 |

The first gained nothing, and "Keep export's batches" took it back.

## What is left

- A core spends up to twice the time on this text, and about a third of all in Zstandard. [That is its policy](../decisions/1040-where-to-pack.md), while it has time to spare.
- gRPC readers of 100 B lose over a third. Protobuf's marshalling is 28% of the receiver's time, and the reader's own time is the larger, so a marshaller by hand was not built.
- The intake's map of unanswered commands takes 8% of a core with 100 B. A ring by sequence number would spare that.
