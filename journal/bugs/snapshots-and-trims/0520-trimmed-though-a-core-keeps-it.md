# Trimmed, though a core keeps it

**Found by** an independent tester of applications. One core kept all, and the others five seconds. While that core restarted, a reader at a receiver was told that its index was trimmed, and leapt by a snapshot.
A `Subscriber` at the cores did so with no fault, on the first core's word.

**Cause.** One core's log, or those of a receiver's present neighbors, stood for the cluster's. That is right only for an operator's trim.

**Fix.** Each core works out from the statuses the first index that another has (`paxos/kept.go`). It tells its neighbors, whose readers then wait, and marks its own `TrimmedError`, so that a `Subscriber` goes on to its other nodes.
A core that is away counts unless it can no longer catch up, or its own retention will delete those commands.

**Cost.** While the only core that keeps an index is down, its readers wait, where they took a snapshot. For 10 s after its start, a core takes it that one which it has not heard keeps all. There is a new field in `Trimmed`, and one in gossip's status.

**A bug of the fix.** The audit failed: `tail` warned of the first core's answer in the words of a `TrimmedError`, read on at another, and was taken for having ended with it. The warning now has only the answer's code.
Test: `TestAWarningDoesNotCallAnIndexTrimmedThatMayYetBeRead`.

**What stays.** A `Subscriber` that has no address but of cores which deleted the index is told that it is trimmed. A core that restarts while the keeper is down does not know of it.

**Tests.** `TestNoIndexIsCalledTrimmedWhileACoreKeepsIt` and `TestOnlyACoreThatWillServeAnIndexKeepsIt`.

**A bug of the fix.** An independent tester killed one of three cores with the same `retain-age`, and readers of commands that had aged out waited for it for good. Its retention was judged by the time of the other core's checkpoint,
which is 0 after a log's first deletion. It now goes by the time of the oldest block. Test: `TestADeadCoreKeepsNothingThatItsAgeLimitHasPassed`.
