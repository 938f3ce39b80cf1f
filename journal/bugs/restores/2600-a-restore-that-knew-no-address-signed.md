# A restore that knew no address signed (L1)

**Found** by an independent test of restores, by a model. Three cores served. `restore` ran for three other folders, with the authority's
folder and without `--cores`. It signed, the new cores founded their history at other addresses, and both histories acknowledged commands.

**Cause.** The check of entry 2252 looked for cores that run, and took finding none for a yes. The log has no addresses until the list of cores first changes. Reading showed two more gaps:

- A refusal at an address from `--config` counted as "stopped", although that says where the restored cores will run.
- A minority of the backup's list could run, although removals may have made it the whole list.

**Fix.** A yes takes evidence. A data folder has the founders' addresses, and a backup now copies them. `restore` must have an address for each core and spare that the backup or the authority knows.
At each, the connection must be refused, or a core must answer that has no epoch. Otherwise the log stays unsigned, and the command names `found`.
`format --authority` is a request to sign, and always does (entry 2606).

**Tried first.** Only addresses from `--cores` counted, also for `format`. That broke scripts which restore stopped cores without the flag, and a documented recipe of v0.4.0.

**Test.** `TestNothingIsSignedUnaskedUnlessEveryCoreIsKnownToBeStopped`.

**Cost.** With an archive, or a backup by v0.4.0, a script that relied on the signature may need `--cores` or `found`.

**What stays.** If every running core has moved since the backup, and every former address refuses, `restore` still signs. A move needs no authority, so nothing at hand knows of it.
A firewall that rejects looks like a stopped core too. So does a forwarder that hangs up, at an address that only a core's configuration gave: without that, a
script that restores cores behind forwarders got no signature.
