# A report is no licence to delete

Independent tests of the archive, by a model, kept finding ways in which the cores trimmed what a registered archive lacked
(L22). Its store had been put back or emptied, and then no writer ran, or one came by a symlink, or found no id.

**Cause.** A writer's report stood for ever. Three fixes had each taught a writer one more occasion to take it back
([1700](../bugs/archives/1700-an-archives-id-stands-for-one-place.md), [1707](../bugs/archives/1707-what-the-archives-fixes-broke.md)), so silence still counted as yes.

**Fix.** From format 6 on, the cores delete only what a look has found in every store after they asked. A trim asks with
`Inquire`, and names that question. `Expire` puts on record what it would delete, and an answer licenses no more than that. A look
lists the runs from the cores' oldest block on, in their own branch. A follower answers every 2 s, a single run at its end, and
`tidewater trim` looks by itself if it can read the registered place. The facts enforce this, in `looks.go`.

| option | why not |
| --- | --- |
| A report counts for some seconds | The tests put the store back within 2 s. And two archives whose writers run at different hours would never let a command go |
| A writer reports only what the cores would delete now | It needs no format. But status would show that figure, and a writer cannot know of a trim in advance |
| Questions and answers in a core's memory | Writers and `trim` may each reach other cores |
| `trim` refuses only if it sees a loss | It cannot tell an emptied folder from the wrong machine, and does nothing for a retention |

Entry 1700 called this impossible, since any proof can be outdated the next moment. That holds only for a store that loses
commands after the look, while they are already being deleted. With several archives, that lasts until the last has answered,
and then that one has them.

Writers still take their claim back, and `doubt` stays. Status shows the claim, and until `finalize` nothing else holds a
trim, since cores of v0.4.0 must judge each motion alike. Only `tidewater trim` refuses by itself, if it sees an older copy.
The rest stays open in format 5 (`TestNothingThatAnArchiveHasLostIsDeletedBeforeFinalize`).

Two smaller bugs went with it. An idle follower never repeated a claim that another writer had taken back, and now does after a
clean survey. And a copy that v0.4.0 had made passed for the original, since it had no mark. The cores know whether a writer that
marks has reported, and from then on a store without a mark is a copy.

**Cost.** With single runs, the cores keep up to one more period between runs. A trim through the API, or on a machine that cannot
read the store, needs a follower, takes up to 2 s longer, and is refused after 6 s without one. A follower makes one more call
every 2 s, and about ten to its store for each step of the retention.

**Tests.** `TestTheCoresDeleteNothingThatAnArchiveHasLostSinceItsReport`, `TestALookAtAnArchiveServesOnlyTheTrimThatAskedForIt`,
`TestUndoneCommandsInAnArchiveDoNotPassForThoseInTheirPlace`, `TestARetentionGoesOnThoughTwoArchivesWritersNeverRunAtOnce`,
`TestAnIdleFollowerRepeatsAClaimThatAnotherWriterHasTakenBack`, `TestACopyFromBeforeTheUpgradeReleasesNoCommands`.
