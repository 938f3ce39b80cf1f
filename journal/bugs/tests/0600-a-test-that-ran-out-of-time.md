# A test that ran out of time

**Found by** a full run of CI on a machine with a load of about 340. `TestStalledApplicationDelaysNobodyAndMissesNothing`, under the race detector, had reached index 27 of 121 at its deadline of two minutes.

**The doubt.** A reader that hangs at one index looks the same as a test that is starved.

**What was tried.** Each step was timed. Alone the test takes 17 s. Twelve copies on two processors all passed, in 92 to 95 s, and no step took a second.
Twenty-eight copies on one processor all ran out of time, at indexes 36 to 45, and no step took over 11 s.

**Cause.** The time follows the share of a processor, and the readers never stop. The test needs about an eighth of one under the race detector. Neither it nor the product was changed.
