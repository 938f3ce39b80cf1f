# A depot that was cut off ended a stray

**Found** by a tester. A worker began at a depot without a line, and read at its standby for 20 s. Then it hung. `await` said yes, and a retention deleted what it lacked. v0.5.0 said no.

**Cause.** [A stray](../../decisions/4660-a-stray-is-declared-at-its-standby.md) was released once its own node had answered it. That took an answer for a declaration, and a node that is cut off answers too.

**Invariant.** A process that reads at a standby is declared there, until the roster is known to have it at its own node.

**Fix.** The answer to `Report` says `undeclared`, unless the worker has a generation and the node has had the roster's word since the process began. Only an answer without that ends a stray.
A receiver has that word with each complete poll. A core takes a read index for each new process.

**A wrong guess.** The generation alone seemed enough. But a worker can be retired while its depot is cut off, and then be started again.

**Weighed.** Programs that were built before take any answer for the word. To refuse them an answer would stop reading at a depot that is cut off, so they must be rebuilt to gain this.

**Cost.** A process that begins and ends at a standby while its depot is cut off needs a `retire`, as it does while its depot is down. So does one whose depot dies within its first second.
A stray that ends while its own node answers waits up to 4 s to be declared there.

**Tests.** `TestAWorkerThatBeginsAtACutOffDepotCountsAtItsStandby`, `TestAWorkerThatBeginsAtACutOffCoreCountsAtItsStandby`.
