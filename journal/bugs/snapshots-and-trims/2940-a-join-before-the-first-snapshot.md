# A join before the first snapshot

**Found by** a run of CI on a busy machine. `TestDepotsEndInOneStateWithOrWithoutASnapshot` saw no snapshot loaded.

**Cause.** The test. Its depots joined at 3 s by the clock, and the first publication had taken 4 s. They rightly read the log.

**Fix.** The join also waits until all cores have a snapshot and its publisher knows, if need be beyond the load's end.
An acknowledgment alone would not do: a new depot may first hear a core that lacks the snapshot. The assertions are the same.

**Test.** A second case publishes only after the join is due. It fails without the wait.

**Left.** The lab's tests hold deliveries to 2 s of real time, so they need processors to spare.
