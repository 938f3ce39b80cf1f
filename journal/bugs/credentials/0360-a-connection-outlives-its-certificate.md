# An expired certificate keeps its connection (K52)

**Found by** a reader of the promises; an independent tester of access and alerts then showed it.

**How it showed.** A client committed a command 40 s after its certificate's end.

**Cause.** Dates were checked only at the handshake.

**Fix.** A node cuts each connection when the certificate that it was shown ends. A fleet's certificates end together, so each cut comes at a random moment within a hundredth of the certificate's life, or a minute.

**Cost.** A renewed holder's older connections are made again once. A cluster whose certificates were not renewed now stops at their end, where it used to go on until its connections broke.

**Test.** `TestAConnectionEndsWithItsCertificate`.
