# Await

"Has every depot in the west applied this closure?" took 1.7 s by polling the fleet's view, and could be answered wrongly.

## Getting the word

| way | cost |
| --- | --- |
| Poll every 100 ms | 20 times what the polls cost now, always |
| Receivers push each move | A frame for each block from each depot, also while nobody asks |
| Sum positions up the gossip trees | Cheapest, but a relay could answer for others |
| Ask each receiver once, on the connection that it reports on | Built. Two or three frames for a depot, and none while it waits |

Only the last was built and measured. With `bench/current`, 2,500 reporters and seven real cores shared three processors of a busy machine:

| | median | worst | the cores' processor time |
| --- | --- | --- | --- |
| 10 s of nothing | | | 3.43 s |
| One depot applies 10 s after the call | 29 ms after it | 101 ms | 3.81 s |
| One applies after 0.5 s | 25 ms after it | 39 ms | 0.54 s |
| All have applied before | 167 ms after the call | 476 ms | 0.33 s |

So a call costs 0.13 ms for each depot, and ten seconds of waiting add nothing that shows. The last row is the three processors asking and answering 2,500 times.

A receiver looks at its board every 10 ms while it has a question, which leaves the application's loop as it was. A subscriber in another process reported
every 500 ms, twice the whole budget. A named one now also reports when it has moved, at most every 80 ms.

## Each false yes, and what stops it

| a yes although | so |
| --- | --- |
| The core has just started, or is cut off, and its roster is old | A read index comes first. It runs beside the questions |
| A depot is down, and no running core knows its zone | The roster has zones. One that is not on record counts as every zone |
| A depot is at 500 of a history that a restore cut at 100 | An answer is a position, and the core judges it by its own history. The receiver's may be the old one |
| `tail --from 500` or a bare `Report` claims a position with no epoch | It counts once the receiver has handed that reader the block |
| The restore comes during the call, and the index goes to another command | The client notes the epoch before its first try |
| Other credentials report under the name, also after the receiver's restart | A name has one holder, which the roster keeps |
| The subscription began a second ago | All receivers of the zone are asked, and whoever is counted is enrolled before the yes |
| It began a second ago, and its receiver then hung | A receiver tells its core of a new name at once |
| The name or the zone is misspelled | Nobody expected is an error |

Cached answers would make a second call free. They were left out: a yes then rests on nothing older than the call.

A motion of their own for zones and holders made 49 motions for 200 depots, over the test's bound. They now ride in `enrol`, which also makes a name and its holder one step.

## In the audit

A build that forgot silent depots broke the audit's rule 56 times in one run, and one that read without a quorum 87 times.
One run of the true build had no yes in 162 calls. The audit's application had subscribed again inside the loop that had just yielded "trimmed",
so the first subscription stayed open and was rightly named. It now leaves the loop first.

## What is left

A restore takes the roster back, so a depot that joined after the backup and is down is forgotten. And the receivers of a core that hangs are silent for 8 s, as in the fleet's view.
