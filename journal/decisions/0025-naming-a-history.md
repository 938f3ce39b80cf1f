# Naming a history

## Problem

An epoch was 1 after `format`, and whatever the operator typed after `restore`. Four ordinary mistakes gave two histories one
name, or gave a name to a history that no majority had: the recipe run twice, one core restored alone, all cores formatted again, and
backups copied into place. Applications store only an index and an epoch, so the epoch itself had to become the identity.

## Options for the number

None was timed: they differ in what they get wrong.

| option | fails when |
| --- | --- |
| A hash of the backup | The same backup is restored twice |
| Drawn by `format` or `restore`, and combined when the cores meet | A restored folder is copied before its first start, and used again |
| Refuse `format` if the mark names another log | The machines have rebooted |
| Random, drawn when the cores meet | Receivers and old cores cannot tell which of two epochs is later |
| The time and 12 random bits, drawn when the cores meet | Chosen. A clock that goes back spoils the order, but not the identity |

The number has 53 bits, for JSON readers. Two foundings collide only in the same millisecond by the clock, and then once in 4,096.
Where the order is wrong, ticks decide: see below.

## Options for the founding

1. **As the first value of Paxos.** A core that voted in one founding and missed its end would carry those votes into the next restore.
2. **Take the number of any core with the same backup.** A core that is restored later would pass for a whole log of an epoch
   in which it has voted.
3. **One proposer, one pledge for each log, and a list of the founders' logs.** Chosen; `internal/paxos/founding.go`. It needs all
   cores to answer, as the first start always did.

If the proposer loses its disk in the middle, while its message is still on the way, the cores may pledge two numbers and found neither. They
then say so, and must be formatted or restored again. The simulator, whose runs all begin with a founding under faults, met no such case in 6,000 seeds, nor in 2,000 with random policies.

## Epoch 1

Programs and people give `"epoch": 1` for a cluster that was never restored, and applications hold real positions in epoch 1 of the first release.
The first must work on a new cluster, and the second must fail on one that was formatted again. No disk is left to tell the two
apart, but the authority is: that release runs only under one that holds a stream key. Under such an authority `format` makes 1 the parent of
the new epoch, with no command in common. Under any other, 1 was never handed out, and stands for the epoch that has no parent.

## What is not covered

Copies of all data folders that are put back after a reboot, such as disk snapshots or backups by the first release, look exactly like a blackout.
The cure would be a new name after every blackout, as with a term in Raft. An application that is away for two blackouts would then need the
whole line of epochs, in every node that it may read from, or get a false error. That was not built then; [it turned out to need no line of epochs](0096-a-name-after-each-blackout.md).
