# Layers that a test enforces

**Problem.** A review by a model found that 17 pairs of the ten top folders imported each other. The retention lived in
`storage`, the relay in `dissemination` beside the pure protocol, and every policy in `tune`, far from what it tunes.

**Invariant.** A folder of `internal` imports only the layers below it. `imports_test.go` has the order, and fails on a
folder that it does not list.

## What moved

The packages themselves had no cycle, so moving 34 of them was enough, by a script in one commit (d66f7298). Only the
handlers of `Subscribe` had to be cut out of their package, which the next commits did.

| weighed | outcome |
|---|---|
| The review's tree | Taken, with the three layers below |
| `node`, for the port, health and pages | Added. Clients dial by its protocols' names, and both servers embed it |
| `fleet` and `admin` as layers of their own | Added. The core surveys the cluster with the operator's client, so `admin` lies below `server` |
| `apps`, above the public packages | Added. The lease service is an application of them |
| Two packages named `policy` | No. Three packages import both, and `policy` is a variable in many. They stay `agree` and `spread` |
| `net` for `network` | No gain, and it reads like the standard library's |

## Words

| was | is |
|---|---|
| facts, motion, docket | metadata, metadata change, metadata table |
| ledger, sure, heir (in Paxos) | promise, recovered, successor |
| charter | bootstrap record |
| pack, press | compress, compressor |
| `stream.Promise` | `DeliveryDeadline` |

Seat, ticket, spare, witness, "set aside", `found` and holder stay. Commands, the API or status messages show them, and
a second word in the code would make two vocabularies. Stored names stay, so the JSON of a change still says `motion`.

The script renamed the words inside identifiers, comments and messages. The danger was a string that is signed or stored.
A list of all changed strings had none, and the frozen data of formats 1 to 6 is the check.

## Rules that stood several times

- **A majority** was computed in ten places, in three spellings. `quorum.Majority` is the one.
- **Six loops** doubled a pause by hand. They use `base/retry`, on cenkalti/backoff. The pure machines keep their own doubling,
  since they may not draw from the process's random numbers.
