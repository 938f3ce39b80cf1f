# One flipped bit in the revocations stops a node's start (K142)

**Found by** an independent tester of access and alerts.

**How it showed.** A core and a receiver exited with "a revocation is not signed by this cluster's authority". And with thousands revoked, a wrong credentials file made a receiver late.

**Cause.** Any error in the file was fatal, though every other node holds its contents and sends them on each connection. `Reload` checked each revocation in a credentials file, on every handshake, under the mutex that the check of a block needs.

**Fix.** A node takes each revocation by itself, logs the damage, and learns the rest from the others. `verify` has no credentials to check a signature with, and need not now. `Reload` reads only the certificate, outside the mutex.

**Cost.** Until it meets another node, a restarted receiver lacks the damaged revocation, as one with no data folder lacks all.

**Test.** `TestADamagedRevocationCostsNoOtherAndNoStart`. The lateness is a matter of speed, and has only its script.
