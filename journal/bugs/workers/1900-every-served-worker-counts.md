# Every served worker counts

## Invariant

Every named subscription that is served is counted, or prevents a yes. A name that runs never leaves the roster.

## Design

1. One record on the board is one worker. A call joins a record only if one worker could have made it, whatever its `instance`.
2. A worker lives for as long as there is evidence: its words, or its machine's answers on a connection that it keeps open.
3. The board counts at each look. The count is on the receiver's disk and in the roster, and each tells the other.
4. `retire` asks the depot first. A name that runs moves to its next expected generation, in one change.
5. Cores answer for their own subscriptions. What passes a limit is served, and prevents a yes.

No motion changed, so this needs no new format, and v0.4.0 opens all that is written.

## The bugs

**Found by** an independent test of the clients, by a model (W21), and in entry [1400](../../decisions/1400-a-connection-is-one-process.md) (W1 to W3).
Each was a yes without a worker. All had one cause: whoever was not in a list was taken not to exist.

| a yes without a worker that | cause | fix | test |
| --- | --- | --- | --- |
| Shared an `instance`, or gave none (W1) | They shared a record | 1 | `TestADeadWorkerIsMissedBesideOneThatLooksAlike`, `TestASecondWorkerIsToldFromARestartWhateverTheInstances` |
| Was stuck when another began | Only words showed life | 2 | `TestAwaitMissesAWorkerThatWasStuckWhenAnotherBegan` |
| Ran inside its receiver across a `retire` | Workers were counted only when one spoke, and those never do | 3 | `TestWorkersInsideAReceiverAreCountedAnew` |
| Began while no core was in reach (W2) | The data folder had no counts | 3 | `TestADataFolderRecallsWorkersForItsOwnDepotAlone` |
| Lost power just after a `retire` (W3) | The name left the roster until the second report | 4 | `TestANameThatRunsNeverLeavesTheRoster` |
| Used a name that was retired long before, and went down at once | The same. Found by looking for the mistake elsewhere | The core takes the name from the first word | `TestARetiredNameIsExpectedAsSoonAsItRunsAgain` |
| Had other credentials | It passed for a guest | Each holder's workers are counted, and summed | `TestAwaitCountsAWorkerWithOtherCredentials` |
| Read at a core | Only receivers were asked | 5 | `TestAwaitCountsASubscriptionAtACore` |
| Was a depot's 65th, or had its 129th name | It lost its name without a trace | 5. `expect` refuses | `TestAwaitCountsAWorkerBesideManyOfAnotherName`, `TestADepotWithoutRoomForANamePreventsAYes` |
| Was added after a backup, at a depot that restarted across the restore | Only names were doubted, and no counts | Such a depot is `unknown` for every name | `TestAwaitMissesASubscriptionThatNeitherTheBackupNorItsReceiverRecalls` |

The data folder now also says whose it is, since a copy at another depot brought its names along.

A receiver's memory was said to grow with each new `instance`. That did not repeat: over 18,000 such calls v0.4.0 went from 36 to 42 MiB, and was level after 6,000.

## What shows life

| option | verdict |
| --- | --- |
| Words alone | A stuck worker says nothing |
| An open call | It outlasts a dead machine by 30 s, so a restart on another machine would be `short` for good |
| An open call, unless it ends after 20 s of silence or more | Wrong for a worker that was stuck for that long, and no use between two `Read`s |
| HTTP/2's pings | A paused process answers none, and HTTP/1.1 has none |
| TCP's acknowledgments, with a probe each second on named callers' connections | Built. A kernel answers for a stuck or paused process, and for no dead one |

Behind a proxy, and on other systems than Linux, an open connection counts as life. That errs towards no.

## A page that is asked for twice

A caller that dials for each call gets a page, and within 5 s the same `instance` asks for it again. That is a second worker, a quick restart or a retry, and the bytes are the same.

| option | verdict |
| --- | --- |
| Take them for one | W1 |
| Refuse or hold the second call until the 5 s are over | It needs no operator. But it stops or delays deliveries that work today, and the board must only observe |
| Count two | Built. It cannot know, so it says no |

A restart that draws a new `instance` never meets this, nor does a caller that keeps its connection.

## Wrong on the way

- `retire` took a depot that had not answered in 6 s to be down, although only its core hung. It now refuses until the roster has one of them as missing (`TestNoNameIsRetiredBecauseItsDepotsCoreHangs`).
- An independent test of this change, by a model, found two new bugs. A retried page counted as a second worker also where one was missing, which gave a false yes. Now doubt only raises the number needed,
  and those that look alike meet it as one (`TestARetryStandsInForNoWorker`). And a restart of workers with different keys was `short`, since each was assumed to run on beside the next although it had a successor (`TestWorkersOfSeveralKeysRestartAsThemselves`).
- Records kept their closed connections, which took up to 9 MiB for one name. They let go of them.
- Status counted each record as a subscriber, so a caller that asked for one page each second showed as four. It counts those that look alike as one, as before.
- A core took a retired name from any list of names that a receiver sent. So a new name, begun in the 2 s before the receiver heard of the retirement, undid it (`TestARetiredNameStaysSoWhenAnotherBegins`).
- A recount dropped all remote workers until their next word, which made the depot `unattended` for one report (`TestARecountMissesNoWorkerThatRuns`).

## What no design can tell

- **Overlap (H8).** A new worker starts, and then the old one ends. Two workers run, and then one is stopped for an hour. The receiver sees the same calls, also the same clean end,
  and the right answers differ. Lasting ids would tell them apart only by moving the operator's word into each application's configuration. So this stays a no until `retire`.
- **Succession.** A worker that starts after another has ended, or has lost its connection, looks like its restart, and takes its place. Else every restart would need an operator.
  A caller of `Read` that falls silent has lost its connection once another worker calls on it.
- **A restore (H8).** What ran at a depot after the backup was in the lost log, in its process and on its disk. If the process has ended, a disk may be an old copy, and nothing can show that it is not.
  If the depot is down, nobody can be asked. Only an operator knows.
- **No disk and no line.** A receiver that can neither save nor tell a new worker forgets it when it ends. It could only refuse to serve it.

## Left open

| bug | why it is not fixed | marked test |
| --- | --- | --- |
| A successor with other keys takes an ended worker's place | The roster would need each worker's keys, which takes a new format. A program that changes its keys would need an operator each time | `TestAWorkerOfOtherKeysTakesNobodysPlace` |
| A new name whose first node is down reads as a guest, and is expected nowhere. The same independent test found it | A guest does not say where it belongs. Counting it at the standby would fail for good where it reports only to its own node, as the Python example does | `TestAwaitMissesAWorkerThatHasOnlyReadAtAStandby` |
| A restore forgets a name that began at a core after the backup | Every core restarts at a restore, so the doubt that receivers get would fail every `await` after every restore | `TestARestoreForgetsNoSubscriptionAtACore` |

## Cost

- `retire` takes about a second for a name that runs, and up to 6 s just after a worker has gone. In the first seconds of a depot's or a core's silence it fails, and must be run again.
- An idle connection of a named caller carries one empty packet each way a second.
- After a restore, a depot that restarted meanwhile needs `expect DEPOT` even if it runs the name.
- A process that ends a `Read` loop, and leaves that connection open and unused, passes for a stuck worker.
- Nothing was added to the way of a block.

**A test that is gone.** `TestAWorkerPastTheLimitIsAnonymous` wanted a worker past the limit to go uncounted, which was
the bug. `TestAWorkerPastTheLimitPreventsAYesUntilARecount` took its place.
