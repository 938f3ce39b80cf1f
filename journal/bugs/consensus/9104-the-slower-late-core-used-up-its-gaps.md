# The slower of two late cores used up its gaps

**Found by** a tester, on real processes. Two of seven cores returned late, behind lines of 2.5 and 1.5 times the stream, and two others crashed. After a minute of load a third crashed,
and nothing committed for over 30 s, although four sound cores were in touch. Nothing was lost.

**Cause.** Commits needed one of the two, and each took itself to be needed, since a core with a gap counted as no voter. Whenever the faster had decided a slot before the slower had its batches, the slower passed again.
Each pass takes one of the 256 stretches that a gap's record has room for. With none left, it had to fetch its whole backlog before it could vote.

**Fix.** A core is not needed while others make a quorum, counting those that vote past gaps and keep up, and while the leader's decisions go on. The slower core then passes nothing, and its line is left to its backlog.
It passes when the other is gone or hangs, or when a proposal has stood open for 0.5 s, which covers a core that stops voting for any other reason.

It is safe since only the policy has changed: see entry [9103](9103-hung-and-late-cores-counted-as-ready.md).

| weighed | outcome |
|---|---|
| More stretches | Format 7 fixes their number, and any number would run out |
| Join two stretches | The slots between them are not on this disk, or else parked ones would be given up |
| Go by the other's vote alone | A core that can vote no further has still voted for the last decided slot, and would be relied on for ever |

**Left.** A core still runs out if commits have truly waited for it 256 times before it has closed its first gap.

**Test.** `TestALateCorePassesNoGapWhileAnothersVoteCarriesTheCommits` fails without the fix. On processes the command that had waited for over 30 s took 0.1 s.
