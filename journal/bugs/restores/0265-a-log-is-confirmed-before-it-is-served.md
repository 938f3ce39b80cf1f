# A core that had missed a restore served the undone history (K22)

**Found by** reading, and shown by independent testers of agreement and of the operator's tools.

**Cause.** A starting core withheld its log for 2 s only, and not at all if its mark was good.

**Fix.** It withholds the log that it started with until a majority has shown that it shares the history, or all others have that hold any. No time ends that wait.

**Cost.** A core that starts on a minority side serves no reader until it has met a majority once. `export` still reads its folder.

**Test.** `TestACoreServesNothingUntilOthersHaveConfirmedItsHistory`.
