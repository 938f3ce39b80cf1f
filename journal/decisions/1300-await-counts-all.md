# Await counts all

## Problem

Entries [1210](1210-what-a-silence-may-hide.md) and [1230](1230-the-silence-before-a-start.md) left five wrong answers open. Each showed in virtual time, always.
All had one cause: a list was taken to be whole, and nobody had said that it was.

Now a yes needs three lists, each known to be whole. A list that is not gives a straggler or an error, with its remedy.

| list | is whole when | else |
| --- | --- | --- |
| The workers of a name | Each has an `instance`, and as many run as ever ran at once | `anonymous`, `short` |
| The names at a receiver | It has kept them since a whole roster told it of them, or an operator says so | `unknown` |
| The receivers | The authority's are enrolled since the last restore | An error that asks for `found` |

All three are facts in the log, so a restart of a core or receiver forgets none. Nothing was added to the way of a block.

## Workers

| option | verdict |
| --- | --- |
| Each instance counts until it is retired | Not built. Every restart would fail all later calls |
| A worker keeps its instance across restarts | Not built. Each application would need a place to keep it, and a released one has none |
| A younger worker replaces a dead one | Not built. Of two that began together, the second would replace the first |
| Keep the most that have run at once | Built. A restart leaves that number as it is, and a death does not |

"At once" must never be overrated, since only `retire` lowers the number. So neither an open call nor the last 5 s count as life: both outlast a dead process.
A report shows only that its sender outlived the word before, since a worker's last report can arrive after its successor's first call.
The count that meets the number is made in the same way. Counting entries would take a restarted worker and its own remains for two.

The price: a worker that is replaced by starting the new one first looks exactly like two of which one died. That needs a `retire`.
Status keeps its released meaning, and misses a name only when all its workers have gone.

For callers without an `instance`, two ways to tell them apart were weighed. Connections fail, since `curl` makes one for each call and a pool shares one.
Chaining each `Read` to the one that ended at its index fails too: a second worker that asks for that index would speak for a first that is still applying.
So they get no yes. They read and show in status as before, and `await` was never released without this.

## After a restore

A process without a data folder cannot tell a name that it never had from one that it lost. A test had a restarted relay end the doubt by reporting, and a marked test
had the same events give a false yes. One had to go. A receiver now has one bit beside its names: a core with a current and whole roster has told it of all.

The doubt must not fall on each receiver that joins in the years after a restore. So one that is enrolled after the authority's list is whole from its start.

Reading the code found two more. A name that the backup had retired, and that was used again later, was taken from the receiver that recalled it.
And a depot's 65th named worker lost its name, and so did not count. Both have tests.

## The late list

A silence is the depot's only while some core could have heard it. A depot turns to another core after 8 s, so a silence counts from then, or from when its own core could hear again.
The pulse tells a core that it has hung, but not that it was cut off. The frames that copy the last hour tell both, and now come each second.
A depot that was really down while its core was away is listed with up to 8 s less.
