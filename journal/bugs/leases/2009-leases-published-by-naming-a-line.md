# The table of leases was published by naming a line (S22)

**Found by** an independent test of security, by a model.

**How it showed.** An operator published an unnamed snapshot, retired the line `leases`, and gave the unnamed line that
name. The next lease service granted a name that was held.

**Cause.** `NameLine` checked only the caller's role.

**Fix.** It takes the right to publish under the new name. Publishing and naming are the only calls that put a snapshot
into a line.

**Test.** `TestAnOperatorCannotNameALineAfterTheLeases`.
