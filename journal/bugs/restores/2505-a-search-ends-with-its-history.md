# A reader that started during a restore was never told of it

**Found by** an independent test of the readers, by a model. A reader with a proof started at a restarted depot while the
cores were down for a restore. It got neither commands nor an error, and much later was told to undo everything.

**Cause.** The search for the proof's block took any history, and waited at an index that the new one had not reached.
It then judged what it found by what it had learned of the old history.

**Fix.** A search reads under the epoch of the history in which it began. If that is refused, or a block of a later one
comes, the search is dropped, and the subscription asks its node again. A search in an archive stays unbound: it never
waits, and an archive of another history than the node's would restart it for ever.

**Test.** `TestARestoreDuringTheSearchForAProofIsToldExactly`, also for a second restore during the search that a first one set off.
