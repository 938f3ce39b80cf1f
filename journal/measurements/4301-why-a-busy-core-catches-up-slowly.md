# Why a busy core catches up slowly

**Problem.** On a full processor, a core gained only 190 commands a second over a link of 240 Mbit/s. The goal is 1.3 times what
the arithmetic says. **One cause is mended, and the goal is not met.**

**How it was looked at.** Seven real cores at 12,000 commands a second, on five processors for which work waited 40 to 76% of the time. Two
cores were cut off for 15 s behind 300 Mbit/s, and three others were killed a second after their return. The cursor's
window, pace and queue were printed twice a second.

- The window was never the limit. It stood at 3 to 28 MB, and met a queue of 0 to 5 ms.
- The pace was. And the blocks came at only 50 to 85% of it in most samples.

A feed that is due to send saved up 2 ms of unused time, and a block took 3 ms. So each wake-up that came later than 2 ms was lost for
good. Each overflow then cuts the pace to 0.7 of what has come, which compounds the loss.

| feed | from the log's "catching up" to "serving again", in s |
|---|---|
| As it was | 5.4, 8.1, 7.8, 5.8 |
| Saves up 20 ms while only its pace holds it back (kept) | 3.7, 1.5, 5.4 |
| The same, and no cut of the pace after an overflow (dropped) | 3.8, 3.6 |

The first two ran alternately. The old feed met the two busiest minutes, so the gain is less certain than it looks. That line of the log
comes 2 s after the return. The link alone would need under 2 s in all.

A feed that has waited for its window or for the log still saves up only 2 ms, since a whole window at once overruns a short queue.

**Wrong guesses.** That a wait for the processor passes for a queue and shrinks the window: it did not, here. That false signs of overflow
are the main cause: without the cuts it was no faster, within the noise.

**Left.** A third of the late core's time went to unpacking, much of it in the lab's own check of what is written. Nothing was measured
on a quiet machine. Cores that return behind a link of twice the stream still stay behind while their region's
receivers import a second copy ([424](../bugs/consensus/0424-cores-behind-a-thin-link.md)).
