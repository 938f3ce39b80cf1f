# Undone lease requests were submitted again (W9)

**Found by** an independent test of restores, by a model.

**How it showed.** The undone commands of a restore were saved, and given to `submit --json`. A released lease went back
to its old holder.

**Cause.** The repeated `acquire` draws a new token, so the repeated `release` misses it. Only a warning in the manual
stood in the way.

**Fix.** `submit --json` refuses a line that has a lease's key and an `index`, which only a line from the stream has.
Nothing of such a file is submitted.

**Test.** `TestSubmitRefusesALeaseRequestFromTheStream`.
