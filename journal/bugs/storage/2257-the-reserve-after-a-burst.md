# The reserve after a burst (O26)

**Found** by an independent test of disks, by a model. Submits were refused 30 s after a burst, while status showed more free space than the reserve.

**Cause.** The burst's reserve was a second number, which status did not show, and which took up to a minute to fade.

**Fix.** There is one reserve, and a disk is low exactly while less is free. A burst's stays for 8 s, which is twice the time that it is
reckoned for, or until space is freed.

**Test.** `TestADiskIsLowOnlyBelowTheReserveThatItShowsAndNotForLongAfterAnyBurst`. It costs nothing.
