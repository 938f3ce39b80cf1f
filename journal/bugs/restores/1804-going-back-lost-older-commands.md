# Going back from an upgrade lost older commands (L21)

**Found** by an independent test of upgrades, by a model. The guide's way back to v0.3.0 lost 30 of 40 commands from before
the upgrade, and its "nothing is lost" recipe 10 of 20.

**Causes.** It restored from any one core's kept folder, and a core that stopped first lacks what the others went on to
commit. And it put the kept files back on every core, also on those that had gone on with the earlier release.

**Fix.** There is one way back. Each core asks the earlier program whether it can open the folder, and gets its kept files
only if not. All cores then start, and agreement finds every command. The restore that voids the leases is from a backup
of that cluster, which `backup` proves current. So nobody picks a folder. The upgrade installs the package before it
keeps the files, so that a reboot cannot start the earlier release afterwards, and `flock` refuses a core that still runs.

**Weighed.** Taking the folder that ends last is not enough. Under load the last acknowledged commands are in no block of
any folder, and the restore of v0.3.0 takes only blocks.

**Tests.** `TestUpgradeAndGoBack` now stops one core early. A first version also stopped the rest under load, and failed now and
then: with 13 commands acknowledged and a 14th undecided, all 14 came back, but a reader without a proof was told to undo the last.
Old copies cannot prove how such a slot was decided. So only the test's first upgrade stops under load, as before.
`TestGoingBackLeavesACoreAloneThatWentOnWithTheEarlierRelease`, `TestTheFilesOfACoreThatStillRunsAreNotKept`.

**Cost.** Going back takes one more start, and a backup.
