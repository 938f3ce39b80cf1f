# Paused workers that `await` forgot

**Found by** an independent test of the clients, by a model. Each time a second worker began beside a paused one, and `await` said yes without the first.

| the paused worker | cause | fix | test |
| --- | --- | --- | --- |
| Read at a standby | Its own node watched only the lines of calls | It watches that of reports which go on for a second without a call | `TestAWorkerAtAStandbyRunsWhileItHoldsTheLineOfItsReports` |
| Had been silent for 5 s | One answer listed it as counted, and then left out its position | Both come from one look | `TestNoWorkerIsCountedWithoutItsPosition` |
| Had a full socket | Linux then probes ever more seldom, and the time since the last answer passed for silence | A machine that has answered the last such probe is not silent | `TestAMachineThatAnswersWithAClosedWindowIsNotSilent` |

**Cost.** A subscription that ends at a standby, without a `last` report, passes for stuck while its process keeps the connection and starts no successor. `retire` ends that.
A machine that dies with a full socket seems alive until the next probe. Both err towards no.
