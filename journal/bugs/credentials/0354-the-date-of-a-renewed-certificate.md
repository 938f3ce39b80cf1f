# The fleet's view shows a renewed certificate's old date (K124)

**Found by** an independent tester of access and alerts.

**How it showed.** After the yearly renewal, `status --fleet` gave each depot's old date until its connection ended.

**Cause.** The core replaced the reported date by that of the connection's handshake.

**Fix.** It takes the later of the two. A receiver that lies about this hides only its own end, and its connection is cut then all the same.

**Test.** `TestTheFleetShowsARenewedCertificatesDate`.
