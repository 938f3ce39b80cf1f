# A restore never ended if a core had been moved since the backup

**Found by** an independent tester of the operator's tools. All cores were restored, and ran with the right addresses in their configurations. They dialed the moved one where the backup had it, and `cores move` needs the majority that the founding had yet to make.

**Cause.** Once the log has addresses, the configured ones were not used.

**Fix.** While a core does not answer at its listed address, the others try the configured ones in turn, and its certificate tells it. Only restored and empty logs do so, since no other list can be out of date for good.
An address that the list gives to another core is tried only while the missing core dials in, so a dead core costs its peers no handshakes.

**Cost.** In a restored cluster, five more dials a second for a core that is down, if the configuration has an address that the list lacks. The list keeps the old address until `cores move` is repeated.

**Test.** `TestARestoreFindsCoresThatWereMovedSinceTheBackup`.
