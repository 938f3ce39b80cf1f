# Limits of clones, undos and workers

Each is a pair of worlds in which every node has the same bytes at the same times, and so gives one answer.

## A clone after a restore from a backup

A backup names the token T. A store that has T is written first after the restore.

- **A.** No writer ran between the backup and the restore. The store is the archive.
- **B.** One ran, at the original, which is now out of reach. The store is a clone from before that run.

All that differs is in the original and in the lost log. A must release commands, or no retention outlasts a restore. To wait for the operator is no safer side:
this is the pair of entry 5100, and the same word would be needed before every run. The store that goes on has each command before the cores delete it, and the other is
then refused. A clone that is older than the backup is refused in both formats.

**Not covered:** a restore from the archive to an earlier moment reads the original, and could record its newest token.
Test: `TestACloneThatWasOutdatedBeforeARestoreReleasesNoCommands`.

## A copy with only `witnessed` of an epoch, beside a retention

- **A.** A writer of v0.5.0 removed the epoch by the recorded retention. It left the two objects that it does not know.
- **B.** The original still has the epoch, and a copy stopped with just `witnessed` of it.

The two stores have the same objects, and the epoch's times went with it. In A the archive is sound, and `verify` must pass what a release has stored. In B, the copy is what the original
becomes once the retention passes the epoch. To fail both would fail every such archive that outlasts an epoch while an upgrade rolls.

**Not covered:** a recorded span so long that it cannot have passed even the next epoch's start. And epochs that are first witnessed in format 7 have no trace, and no such limit.
Test: `TestVerifyNoticesACopyThatHasOnlyTheTraceOfAnEpochBesideARetention`.

## A late `Read` of a worker without an id

Under one instance come calls from 1, from 11, from 1 again, and from 21.

- **A.** One process made them. A proxy held up the third, which it had given up.
- **B.** A second process, with the same number, made the third, and then stalled.

The calls carry no counter, and a proxy hides that their caller has gone. No later call differs, ever. A yes at any time is wrong in B, where a process has not applied
the commands. The no is the safe side: in A it costs a `retire`, and says so.
Test: `TestALoneProcessIsNotSharedByARequestThatComesLate`.

## An undo of commands that come back

The worlds are those of entry 5102: the surviving disks end in an accept of A, and the reader has applied A in one, and B in the other. It has no hash, or its hash covers a later command that is lost.
"Go on" mixes two histories in the second world. "They are gone" is false in the first. So the answer is to undo and read again, which is right in both, and it says that the cluster cannot tell.
Test: `TestNoCommandThatComesBackUnderANewEpochIsCalledUndone`.
