# The roster in the log

## Problem

The roster had a protocol of its own between the cores, and a file on each. It was in no backup. Since when a depot was silent
lived in one core's memory, so a restart lost it, and a depot that had died looked like the 2,499 that had never run.
A `retire` one second after an application's stop was undone.

## Options

| option | result |
| --- | --- |
| Keep the file, and add the times to it | Not built. The time is gone for as long as that core is, and a region takes its depots and its core at once |
| Each core logs whom it hears, at intervals | Not built. The log of an idle cluster would grow by the size of the fleet each time |
| **Log only changes: who is expected, which core a depot has turned to, and when a core lost it** | Chosen |

A depot that goes with its core leaves no word of its own. The roster says which core it reported to, and the others log since when
that core is missing, so the depot is dated with it.

Each core gathers its changes and rests for 2 s after proposing them. A depot that keeps crashing so costs each core at most one
small motion in 2 s, and a steady fleet nothing. Two processes of one name at two cores would take turns for ever, so a core
claims each connection once.

Generations stayed. The higher one counts, so a motion in flight cannot undo a retirement, and every core can propose its old
file, however stale, in any order.

## Numbers

2,500 light reporters that start within 4 s on seven views, with a stand-in for agreement: 56 motions, 159 kB in all
(`go test ./internal/admin -run Thousands -depots 2500 -v`).

## A wrong guess

The log was expected to mend `retire`. It does not: the fault was at the receiver, which counts an application as present for 5 s after
its last call, refused to forget it, and so reported it as running. Now it forgets any name with no open call, and a core expects
a retired name again only on a report that answers a poll sent after the retirement. That needs no clock. The call of an application whose
machine was switched off stays open for about half a minute, so such a name counts as running only once it reports again.

## Left

Times come from the cores' wall clocks. The hour of lag stays in memory.
