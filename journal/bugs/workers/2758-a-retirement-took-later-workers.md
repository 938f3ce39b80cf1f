# A retirement took workers that began after it

**Found by** an independent test of the clients, by a model. `await` said yes to a command that nobody had applied.

**Invariant.** A retirement forgets only workers from before it.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| A retired name was used again while the depot's line was down | Each new connection told the old retirement again | Workers that have no generation yet are enrolled, and not forgotten. The same holds at a core | `TestAnEarlierRetirementForgetsNoLaterWorker` |
| A worker came and went between `retire` and the next poll | The count began anew at that poll | It begins when `retire` asks who runs | `TestAWorkerThatRunsJustAfterARetirementIsMissed` |

**Cost.** A name may need a second `retire`: if its depot went down before it heard of its first enrolment, or was cut off at the first.

**Weighed.** To have `retire` wait for the poll. A line that fails just then would leave it without an answer.
A `retire` of the same name at another depot also asks this one, so if it comes before the poll, the count begins only then.

**Wrong on the way.** A name that was retired before its depot had heard of its enrolment came back, as `TestTheRosterAndItsTimesOutlastAllCores` showed.
Workers that a `retire` has asked about are no longer new (`TestARetirementThatHasAskedIsAboutTheWorkersSoFar`).
