# An audit that gave up claimed a loss

**Seen.** On starved processors a recovery took over 90 s, so the audit gave up. It then called its last seven acknowledged commands
lost, and a read index too early. All lay just past the last index that any reader had got, and came in the run's last moment.

**Cause.** Giving up stops writers and readers at once, and skips the last readers. The checker took the end of the record for the end of the order.

**How that was shown**, in an independent test by a model. The data of that run were gone. So three real cores ran under load, the receivers were
paused, and the run was given up. Three runs of three claimed 9, 172 and 10 losses, and one also wrong read indexes and retries. A reader that was started
afterwards got every one of those commands at its index, and with its reading each claim went away. Two runs with prompt receivers claimed none.

**Weighed.**

- *Read to the end after giving up.* A cluster that is stuck cannot be read, and that is when runs are given up. Not built.
- *Check nothing in such a run.* A true loss may be just what makes a cluster stick. Not built.
- *The record says that it was cut short.* Chosen. The run fails for that, and counts the acknowledgments that nobody could confirm. Only what rests on
  an index that no reader got is left out. Two commands with one index, or one with two, still count there.

**Tests.** `TestARunThatIsCutShortFailsForThatAlone` tries each subset of the order as what was read. Every doctored record is now also checked as
cut short, and all but three are still caught: those three look just like stopped readers. A run that finishes is checked as before.
