# A reader without a proof is told to undo what is unchanged (W4)

**Found by** the independent check of v0.4.0, by a model, after a restore from the last disk. **No fix is possible** for
that case, nor for a blackout's.

The disk ends in accepts that it does not know to be decided. Take two runs that leave that disk byte for byte the same.
In the first, its accept A at index i was decided, and a reader applied it. In the second, the other cores, whose disks are
gone, decided B there under a higher ballot, and the reader applied B. Both readers hold index i+1 and the same epoch,
and nothing else. The restored cluster gets the same request and has the same state, so it gives both one answer. The second
must be told to undo. So the first is told too, and the error says "may differ".

Only the proof tells the two apart. Every command comes with one, and a reader that gives it reads on.

An epoch that is older than the eight which the cluster recalls is another matter: a longer memory would help there. It
travels in every block, so that needs a new format.
So does an epoch that began after the backup which was then restored. Both are open:
`TestASecondRestoreOfABackupUndoesNothingOfThatBackup`.
