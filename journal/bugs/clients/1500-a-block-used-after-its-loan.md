# A resumed stream got other commands (W20)

**Found by** an independent test of the receivers, by a model. A depot on a thin line restarted, and its application
resumed `Subscribe` over JSON with its stored proof. It got earlier commands under the next indexes, with no error.

**Cause.** To check a proof, a subscription first takes the block at its index, and then looks for the one before. It kept
the first as the cursor had lent it. If the search took over half a second, the handler sent a keepalive and gave the loan
back. The arena lends its lowest free place, so the block that the search was waiting for landed just there. Go readers
rejected the signature and tried again, which hid it from every test.

**Invariant.** Nothing lent outlives its loan. A subscription keeps no cursor's bytes past a return of `Next`.

| option | verdict |
| --- | --- |
| No release during a search | Mends one caller, and pins the arena for as long as a search hangs. Not built |
| Drop the block, and fetch it again | A receiver's cursor cannot go back, and a thin line would carry it twice. Not built |
| **The search holds a copy** | Chosen. One copy for each subscription that begins with a proof |

**The same kind elsewhere.** The arena's other users were read (pieces, joins, the spool, send queues, the idle block,
chunks, pages), and the pools of the transport, of submits and of signed blocks. All else that is kept is copied first: a
block's other fields are strings. So that this stays true, package `loan` overwrites bytes when they go back, under the
race detector and the tag `spoil`, with which CI runs the tests and the audit.

The audit had gRPC readers with proofs, but they hung up after a second, and ignored errors without a detail. It now has one
that waits, and fails if any reader is sent a malformed block or a bad signature.

**Test.** `TestAStreamThatResumesWithAProofGetsItsOwnCommands` gets "order 0" at index 5 without the fix.
