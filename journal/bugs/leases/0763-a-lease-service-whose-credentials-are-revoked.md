# A lease service whose credentials are revoked

**Found by** an independent tester of applications.

**How it showed.** Once the file of `--leases` was revoked, every call that submits hung. The receiver logged nothing, and status showed the service as healthy.

**Cause.** The service gave its table up on `ErrDenied`, but only `Dial` returns that. A running client keeps trying, since its file may be renewed.

**Fix.** The client tells the service when the cores turn it down. The service then ends its replica, answers `unavailable` with the cores' reason, logs that, and dials again.

**A wrong first try.** It went by `Dial`'s rule, which also counts an address that is no core's. A tester of the fix showed that with a receiver's among them, an outage passed for a denial, and the service came back 14 s late.
Now only a core's rejection counts, also one in the handshake.

**Cost.** After a renewal the service loads its table anew, within 16 s. Nothing warns of that file's expiry beforehand.

**Tests.** `TestALeaseServiceSaysThatItsCredentialsAreRevoked`, `TestOnlyACoresRejectionIsToldAsADenial`.
