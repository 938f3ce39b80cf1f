# Signed histories

## Problem

A restore kept the cluster's identity, so cores had to guess from each other's lists which history goes on. Entries
[400](../bugs/restores/0400-two-histories-of-a-grown-cluster.md), [404](../bugs/restores/0404-a-leftover-core-stranded-an-empty-one.md), [541](../bugs/restores/0541-an-ousting-that-was-forgotten.md), [542](../bugs/restores/0542-leftovers-drew-an-empty-core-in.md) and [613](../bugs/restores/0613-leftovers-beside-a-restored-core.md)
each added a rule, and a tester broke each. One case stayed: added cores that reach no restored core go on, while their receivers and clients have long seen the new history.
Those could not carry the word, since an untrusted receiver would then be able to stop a core.

## Design

The word is now signed twice. The authority signs that a history *may* begin, with a rank. A core signs that a majority *has* founded it. So anybody may carry it, it opens every connection,
and one comparison replaces the rules: a core that sees a higher history ends.

Nothing was timed: the options differ in what they get wrong.

### Where the signature is made

| option | why |
| --- | --- |
| Into the backup, on the admin machine, before it is copied | The admin machine needs the backup, which may be terabytes. The signed copy stays good, and knows nothing of where the cores are now |
| In `restore`, on each core | The authority's key would be on every core. Kept for machines that have it anyway, such as `dev` |
| **`tidewater found` asks the waiting cores, and signs** | The cores' recipe is as it was, and the one command replaces `revoke`. Revocations arrive before the first commit, and not after. It sees where each core answers, which deleted the search at spare addresses. And it tells the old cores |

Drafts of one backup take each other's highest manifest. So signing twice does no harm, and no state says who has been given which.

### Does the manifest replace the founding?

That was the plan: the manifest's id as the epoch, and no pledges. It lost on paper. A restored folder can be copied and started twice, and `format` can be run again with the same credentials, so one manifest must be able to give two epochs ([entry 25](0025-naming-a-history.md)).
Drawing a branch at the first start would tell those apart. But a formatted log would then pass for a whole old copy. Two formatted cores of three would recover with the third, and forget commits, where they now wait.
So the pledges stay, and `founding.go` lost only its rules for leftovers.

### Two foundings under one manifest

| the one that goes on | fails when |
| --- | --- |
| The first: a manifest is spent | A trial cluster is wiped and formatted for real. Days later a receiver returns with the trial's word, and ends the real one |
| **The later** | The only founder of a grown cluster is formatted by mistake. So a draft still listens for a second, and needs a higher manifest if an added core dials it |

### Ranks

A counter in the authority's folder goes back when that folder is put back from a copy, which is likely on the day of a restore. The restored cluster would be ended by its own receivers.
So a rank is also above all that the cores have seen, and above the clock's seconds. It takes an old folder, no word from any node and a wrong clock together to spoil the order.

### Smaller choices

- **One core's signature, not a majority's.** Cores are trusted anyway. A revoked core's is not taken, and the others sign again.
- **No hash of the last block's body.** The block may be trimmed, and the epoch, branch and number identify it as a term and an index do in Raft. The manifest has a hash of those.
- **An ended core keeps running.** It passes the word to old receivers and clients, and status says what to do. It sends nothing else, so there is no handshake to refuse.
- **An upgrade signs nothing,** since it must not need the authority. Its history has rank 0, and any restore is above it.

## What stays

Old cores that are a majority of their own list, and meet nobody who knows, go on. They see exactly what they would if the others were only down. That is a condition in the guarantees.

Old copies of disks bring an old list back with no authority, so one rule of `rivals.go` stays: a later branch ends the cores that its list lacks.

## Cost

Each connection opens with about 1.2 KB more in each direction, and a node checks two signatures for each history, once. A restore needs the authority's folder. An ended core cannot be revived by emptying the others; restore from its folder.

## What the simulator found

A third of the seeds now back up a disk during the faults, and restore it under more. None failed in the new rules. The changed order of events showed two older faults:

- A batch from a late core's parent passed for a piece of a checkpoint, and so for progress. With the blocks lost, the parent never timed out, and two late cores of three stopped all commits (`TestAParentThatSendsOnlyBatchesTimesOut`).
- The checker called it a breach when an old disk returned with blocks that a blackout had renamed, and its core stopped as documented.
