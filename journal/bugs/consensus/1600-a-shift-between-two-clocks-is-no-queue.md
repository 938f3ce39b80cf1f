# A shift between two clocks is no queue

**Found by** the agreement simulator, seeds 365 and 662 with no retention (H1). A core that joined a lone voter was still a learner 20 s after the last fault.

**Cause.** A queue is a transit's excess over the least one, and a transit is read off two clocks. A cursor remembers the least for one to two minutes. Once that was too low, every block seemed to meet
a queue, and the window stayed at two blocks in a round trip. In seed 662 the parent's clock had run slow. Seed 365 has no fault of a clock: its parent restarted while stragglers were under way, so
most likely a block with the last run's stamp came after the new run's first status. That was not traced further.

**Fix.** Each status also ends a round trip, which one clock measures. It cannot have met a longer queue than that trip has. So the least transit is lifted to the status's transit, less the trip's excess,
less 5 ms. Both seeds draw the same faults as before, and settle in 1.7 and 8.2 s.

**Not chosen.** Forgetting the least transit once the window is at its floor would also cure a route that has grown longer. But a cursor would then take the live stream's queue for distance, and add its own.
A longer route still slows a cursor for up to two minutes.

**Test.** `TestAShiftBetweenTwoClocksIsNoQueueForACursor`. No seed is expected to fail any more (C1).
