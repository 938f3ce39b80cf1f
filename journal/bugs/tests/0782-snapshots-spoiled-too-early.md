# Tests spoiled a snapshot before every core had it

**Found by** a developer who read the tests for what they take for granted. It was not seen to fail by itself.

**Cause.** A publish waits half a second for the cores outside its majority. Eight tests then spoiled the snapshot, and most counted on a copy on the third core, which it could no longer fetch.
With the third core 3 s late, `TestReadersFallBackFromASnapshotThatIsDamagedOnEveryCore` waited in vain.

**Fix.** They wait for every core's copy first, and that test then passes with the same delay. No assertion changed.

**Wrong guess.** A core that is only slow to write its file does not show it.
