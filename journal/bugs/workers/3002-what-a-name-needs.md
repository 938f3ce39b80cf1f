# More ways past a named worker (L8)

**Found by** an independent test of the cores, by a model. All are gaps in [the one judge](../clients/2852-one-judge-of-what-subscriptions-need.md).

**How it showed.** A retention, or a `trim` that asked nothing, deleted commands that a named worker had not applied:

1. A quicker worker of its name made no call for 5 s. That one ranked as the worst, so the name was shown at its index.
2. It had other credentials than the name's first worker. Status leaves such a one out.
3. It had died, and its depot restarted without a data folder. The first report came before the depot had learned how many workers it should have.
4. It had only ever read at its standby, so that no roster had it.
5. Its depot was newer than the backup, and down since the restore. The retention waited, and only `trim` did not ask.

**Cause.** The judge took a figure that was made for display as a bound. `await` has its own, and was right in all five.

**Invariant.** A node's word on a name is never beyond a worker that `await` would count.

**Fix.** `Progress.needed_index` is the least place of the readers that `await` counts, by the same rule (`Board.counts`). A core sets it to 0 in a report that knows of fewer
workers than the roster. `NodeStatus.slowest_guest` covers the fourth, and `FleetResponse.unheard_since_restore` the fifth. Status shows the slowest of the holder's workers.
The fields are additions to reports, and nothing is logged.

**Not chosen.** To let the retention ask as `await` does would end the whole kind. But it is one round of the fleet for each name, and a silent depot's last report would no longer count.
My first form of the fourth was a map by name, which had no bound in a report of 64 KiB. My first test of the third passed without the fix: the retention did not happen to run between the two reports.

**Tests.** `TestANameNeedsWhatItsSlowestWorkerDoesWhicheverIsShown`, `TestNothingGoesForASubscriptionWhosePlaceIsNotKnown`, `TestATrimAsksAboutAWorkerThatItsDepotHasForgotten`,
`TestARetentionWaitsForAWorkerThatHasOnlyReadAtItsStandby`, `TestARetentionWaitsForADepotThatHasNotReportedSinceARestore`.

**Cost.** A retention surveys the fleet even if no name is expected. After a restore, `trim` asks about every depot that has not reported. A depot of v0.4.0 gives neither new figure.

**A sixth.** The same test then found that one report in a worker's death showed neither that worker nor `short`: `Describe` counted the workers, and then dropped the dead one.
It now drops first, as `await`'s `Standing` does. Test: `TestEveryStatusShowsADeadWorkerOrMissesIt`.

**The third, at a core.** A core keeps its workers' count only in the roster, and answered a survey before it had read that. Its board now claims no place until then.
Test: `TestACoreThatHasJustStartedClaimsNoPlaceForItsWorkers`.

**A test of this fix, by a model,** found three gaps in the fourth. My first form held only for a guest that said that it had not reached its own node, and only while its standby spoke.
But that node may answer and reach no core; the standby may be silent; and a survey can itself make a standby adopt a dead guest, after the roster was read.
Now every named guest holds, also in a last report, and so does every name that a node shows. So a silent standby holds the log until it returns or is retired.
`TestANamedGuestNeedsCommandsUntilItHasGoneBack` and two more cases of `TestNothingGoesForASubscriptionWhosePlaceIsNotKnown` show it.
That test also measured the cost of the survey: beside a paused core, a retention of 2 s kept up to 14 s.

**Open.** A guest is in no roster, so a standby that restarts forgets it until it calls again. To log guests would need a rule for who retires them.

A third test, by a model, met the silent standby's hold for a worker that had gone home since. No core can tell that from a worker that is still waiting for the standby, so it stays.
Status now names the standby, which is what `retire` takes.
