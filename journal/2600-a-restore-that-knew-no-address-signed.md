# A restore that knew no address signed (L1)

**Found** by an independent test of restores, by a model. Three cores served. `restore` ran for three other folders, with the authority's
folder and without `--cores`. It signed, the new cores founded their history at other addresses, and both histories acknowledged commands.

**Cause.** The check of entry 2252 looked for cores that run, and took finding none for a yes. Reading it showed the same mistake four more times:

- A refusal at an address in the backup counted as "stopped", although the core may have moved since.
- So did one at an address from `--config`, which says where the restored cores will run.
- A minority of the backup's list could run, although removals may have made it the whole list.
- `format --authority` did not look at all.

**Fix.** One function decides for both commands, and a yes takes evidence. The operator has given as many addresses as the backup and the authority know cores.
At each of those, and of the backup's, the connection is refused, or a core answers that has no epoch. Otherwise the log stays unsigned, and the command names `found`.

**Weighed.** Never to sign is simpler, but breaks every script that restores a `dev` cluster, whose addresses are known. Addresses in the backup would not be present ones.

**Test.** `TestNothingIsSignedUnaskedUnlessEveryCoreIsKnownToBeStopped`.

**Cost.** A script that relied on the signature needs `--cores` or `found`. An operator who gives wrong addresses still gets one: that is condition 6 of the guarantees.
