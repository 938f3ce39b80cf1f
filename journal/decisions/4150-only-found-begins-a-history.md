# Only `found` begins a history

## The problem

A history could begin in four ways: a plain `format`, under a first manifest that lay in every founder's credentials;
`format --authority`; a `restore` that found the authority's folder and judged all old cores to be stopped; and `found`.
Only the last met the cores. The other three guessed, and the authority then had to guess what had become of its
signatures. Seven known issues came from that: a format after a restore acknowledged commands that were doomed, a mistaken
format of a founder ended the cores that had every command, and `found` both passed beside old disks and failed beside
healthy ones.

## The design

**No log serves unless the authority has recorded its epoch, and that record ends all earlier histories.**

`format` and `restore` make drafts. `found` asks every core of the drafts' list for an offer, and one pure function,
`record.Past.Next`, turns the offers and the authority's record into a charter or a reason. The authority records the
charter, signs it, and hands it to the running drafts. It is never stored in a draft. Each stores it as a pledge, and a
majority of pledges is a founding, as before.

- The epoch's number is the median of the cores' draws, above all that anybody knows. So neither the admin machine's clock
  nor one core's sets it.
- The manifest's encoding is unchanged, since a depot or a client of v0.5.0 re-encodes a manifest to check it. Its hash now
  covers the number and the founders too.
- A run that finds a pledge which a majority can still share hands that on. Otherwise it signs a higher charter, which
  replaces the pledges. It holds the folder's lock from its last questions to the delivery, so two runs sign once.
- A format's manifest has no addresses. Each core's configuration may lead through other forwarders, and depots would
  dial the first core's.
- A core refuses a draft of another release. It tells releases apart by their latest format.

Deleted: the first manifest, `needs-found`, `outranking.txt`, the search for running cores in `restore`, signatures in
drafts and their sharing among cores, and the cores' own drawing of a number.

## What was tried or weighed

| option | outcome |
|---|---|
| Keep the cores' drawing, and only make manifests single-use | Less change, but the authority would learn a number only after the founding. An interrupted run would leave it unrecorded |
| Name each draft's process in the charter, so that a copy cannot take it | Written, and taken out. A draft has no mark, so a copy of one is an old disk like any other, and the recovery allows for those. But a draft that merely restarted would have counted as a lost disk, and one more real loss then stops three cores. No draft stores a signature, so copies need a new run, which draws a new number |
| Hand a recorded charter again, although no core has pledged it | Two sets of copies could then found one number |
| Let any formatted core join a running cluster as if it were empty | Safe, but a restore that is rolled over running cores would vanish without a word |
| Drop the recall of undone epochs, now that proofs carry their forks | A position without a proof would lose its exact answer. It is one loop in `Next` |

A test that delivered any earlier charter at any time failed at its tenth seed: no core had pledged the first, a second was
signed, and the first then reached a majority. One history is founded all the same, but `found` calls it replaced. A real
call would have to outlive its deadline and the next run's questions, and overtake that run's delivery. That error is on
the safe side, and stays.

## Cores that never hear of a restore

That is a true limit. A majority of the old list that is cut off sees the same messages, none, whether the others are down
or restored. It must commit in the first case, so it commits in the second. A lease from the authority would end that, at the
price of a cluster that stops when the admin machine does. What can be done is done: `found` needs every core of the
backup's list to have given up its log, asks about every other core that it knows of, and any node or Go client carries the news.
