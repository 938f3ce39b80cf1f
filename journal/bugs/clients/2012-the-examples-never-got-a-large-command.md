# The Python example never got a large command

**Found by** an independent test of the clients, by a model.

**How it showed.** A depot on 1 Mbit/s was behind, and its next command had 1 MB. The example had neither that nor an
error after 90 s.

**Cause.** It hung up at every `stalled`, and the receiver then dropped what it had fetched. The Node example left in
the same way.

**Fix.** As the Go reader does, both leave each receiver once at a position, and then wait. With one address they never
leave.

**Test.** `TestPythonClientWaitsOnceAllReceiversHaveStalled` and `TestNodeClientWaitsOnceAllReceiversHaveStalled`.

**What failed.** They then stayed for up to 47 s with a stalled receiver after the other had recovered, as a test by a
model showed. Now they go on moving, and double each stay. With several addresses on thin lines, that costs a few
restarts.
