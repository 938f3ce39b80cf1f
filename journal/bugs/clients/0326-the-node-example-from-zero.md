# The Node example from index 0

K121, found by an independent tester of the clients. `subscribe(0n)` gave each command the index before its own, and one command twice.

**Cause.** The example counted by itself, while a node takes 0 for 1.

**Fix.** It takes each command's own index. It costs nothing.

**Test.** `TestNodeClientReadsFromZero`.
