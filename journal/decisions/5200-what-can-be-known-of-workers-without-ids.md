# What can be known of workers without ids

**Problem.** `await` could take two workers without ids for one. Two demands meet here: one worker of a name needs no change to its program, and a program
that has not taken up ids gets an error or a no, and never a wrong yes. Journals 4660 and 4661 had had no review.

**Invariant.** A process that may still run holds the position back, and calls that no single worker can make share the worker until it is retired.

## What no rule can do

A node's answer depends only on the bytes that it gets, and their times. Take any calls that one worker may make under the manual. Hand some of them to a second
program with the same credentials, which then dies or stalls. No node sees a difference, then or ever. So both worlds get the same answers, and an error goes to the same calls in both.

| the calls | one worker | two | a no or an error in both would break |
|---|---|---|---|
| Instance 1 reads and hangs up. Instance 2 reads the same keys | It has restarted | The first is down | "One that starts after another has ended takes its place" (current.md of v0.5.0). Every restart would need an operator. `TestAwaitTakesARestartedWorkerForTheSameOne` |
| One instance gets a page, asks for it again on a new connection, and goes on | An answer was lost, or it restarted under a fixed number | Both copied the number, and one died in that page | The yes of a lone worker after any broken call. v0.5.0 said no, and listed that as a wrong answer. `TestAwaitCountsAWorkerThatAsksForAPageAgainOnce` |
| One instance opens a second stream. The first is silent, and ends within a minute | Its connection had died | Both copied the number, and one hung | The same. `TestAProcessThatTriesAgainBesideItsDeadCallSharesNothing` |

The yes must come in the one world at some finite time, so it comes in the other. In the first row it is also what v0.5.0 answered, and promised. In the others the two
have broken the manual of every release, which has each draw a random instance, and the one has not. The manual showed a number that could be copied, and no longer does.

Two rules looked like a way out:

- **End the earlier process with an error.** In these rows it is dead or deaf, so nobody gets the error. It comes back under a new instance, as a restart does.
  Where both live, it stops the deliveries of a program that v0.5.0 allowed, and the yes comes for whichever runs (journal 4100).
- **Keep the lowest position that any process has needed.** For good, that is the no in both. For as long as that process may run, it is right, and was taken.

So ids cannot be replaced, and neither can the keys or the strays: each says no where the bytes do differ, and where v0.5.0 said no. To delete them would bring back wrong answers.

## What could be told, and was not

| find | wrong | now |
|---|---|---|
| Two streams under one instance, one of them behind | Yes from 5 s on, while both ran | No while both are open. Shared if reports go back, or both last a minute |
| Two pollers under one instance, whose calls never overlap | Yes after each call of the faster | A call for commands that the instance has had holds its position for 5 s. Shared once one goes on where it was before the other went back |
| A process of `east/` follows one of `west/`, reads at a standby, and only reports at home | Yes. The keys in a report were ignored, though v0.5.0 sends and heeds them | They count again |
| The same at home, before its first page | Yes for up to 2 s, or 15 s after an outage | Its keys count from the start of the call |
| A stray says that it is heard to a standby that has just restarted, or ahead of its own first call | `unattended` for good | The standby keeps the word |
| A standby restarts after that word, before the cores have it | The same | The data folder keeps it |

**Options for a repeat.** To doubt the worker outright for 5 s is shorter, but one that always takes half a page would never get a yes on a busy stream.
To compare with the blocks handed on, and not the page's end, would delay every caller that gives a `limit`.

**Cost.** A lone caller in JSON or gRPC without an id gets its yes 5.5 s late after a retry, and none while its dead stream is open, about 30 s. Callers in Go draw their own instances, and pay nothing.
A standby that loses both its memory and its folder just after a stray's word still needs a `retire`.
