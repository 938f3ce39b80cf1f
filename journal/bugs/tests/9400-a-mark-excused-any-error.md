# A mark excused any error

**Found by** a review of the tests. It closed the depot in `TestADepotReachesTheCoresPastAFirewallThatTakesItsCalls`, and "tidewater: closed" passed as the firewall's bug.
Four marks also had no ceiling, and the lab's excused a receiver that never reached the end of the stream.

**Cause.** `knownbug` took whatever error it was handed, so each test had to sort its own failures, and some did not.

**Fix.** A mark names its error's whole text, with a ceiling on each measure. `TestOnlyAListedFailureIsExcused` and `TestASymptomCoversOneErrorUpToItsCeilings` show it.

| option | outcome |
|---|---|
| A sentinel error, and `errors.Is` | The test would wrap whatever it got, which is the same hole |
| A regular expression, and a number beside it | One mark has three measures, and the fleet's errors are full of dots and brackets |
| **The text itself, with `*` and `<=`** | It reads like the error, and `.ci/changes` shows when somebody raises a ceiling |

| new ceiling | seen | why |
|---|---|---|
| A crowd of readers, 676 MiB | 204 to 439 | The promise, and two commands for each reader. My first choice of 512 would have failed by chance, and under the race detector, where it took up to 1,144. There it is ten times as much |
| A late core, 6 s | 4.6 s | The known issue has nearly 5 s, and the test is not quite repeatable |
| Shallow queues: one takeover, a gap of 1.8 s, level after 5 s | None, 0.16 s, 2.05 s | The gap is the known issue's worst. The other two are my choice |
| A quiet client, 12 s, for each seed | Up to that. Only the last late seed was reported before | |
| An overload: 2.7 times the least time, 1.2 times the cost | 2.6 and 1.14 | The time is the known issue's worst |
| The lab's thin link, 75 s | 26 s, on saturated processors | A whole copy for each node behind the link. No node may fail to reach the end |

`knownbug.Limit` is gone. Its four tests show bugs that had been renamed and not fixed, so they are known issues again.
