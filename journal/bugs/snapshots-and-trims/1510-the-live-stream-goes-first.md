# A snapshot made a depot's live reader late (D20)

**Found by** an independent test of the receivers, by a model. On a line of 10 Mbit/s that was 2% used, one application's
snapshot made another up to 30 s late.

**Cause.** A child's feeds share one window, and took turns by pieces. The live lanes got one piece of 200 bytes for each
chunk of 256 KiB, and four chunks were always under way.

**Fix.** A feed of a run, or of a place that the child has long passed on another track, sends nothing while a live feed of
that child has a piece waiting. Beside a live feed, the floor of its window is one piece and not four. A child with one
track is served as before.

| line, Mbit/s | longest wait before | after, beside a snapshot | after, beside old log | the other reader's share of the line |
| --- | --- | --- | --- | --- |
| 2 | 19.8 s | 19.7 s | 19.4 s | 77% |
| 5 | 19.3 s | 1.0 s | 1.3 s | 95% |
| 10 | 18.7 s | 0.5 s | 0.6 s | 98% |
| 100 | 0.1 s | 0.1 s | 0.05 s | 99% |

These are 20 simulated seconds with one core. Real processes with three cores, on a busy machine, waited up to 1.9 and 1.7 s on
10 Mbit/s, and 45 and 38 s on 3. **Those two passes were luck.** An independent test of this change, by a model, was late on
10 Mbit/s in 7 runs of 11, by up to 26.7 s. So one cause is gone, and the bug is open.

**A wrong first form** called a feed history once its child was 2 s further on, while a feed counted as live up to 4 s behind
the head. `TestLiarsBehindALongLinkMakeNobodyLate` failed with a wait of 4.9 s, and its trace had feeds 2 to 4 s behind being held
back. One bound now parts the two kinds, the 4 s at which the window also takes a reader for history.

**Left open.** On the thinnest lines there is a second cause. A neighbor counts as heard only when a frame is whole. The
trace on 2 Mbit/s shows the link ending 0.9 s into the first chunk, as a silent one does. On the new link the run subscribes first, four
chunks leave at once, and the live lanes fall so far behind that they no longer count as live. The child should take a frame
that is arriving for a sign of life. Below about 1.5 Mbit/s one chunk alone takes most of the 2 s, and smaller chunks need a new format.

**Tests.** `TestTheLiveStreamGoesBeforeADepotsOtherReaders`, and the marked `TestTheLiveStreamGoesFirstOnALineThatTakesASecondForAPiece`.
