# Leases and progress after a restore

## Leases

[Entry 540](../bugs/leases/0540-what-a-restore-cannot-know-of-leases.md) showed that no rule for lease *time* is right after a restore: the same backup may hold a lease that has expired since,
or one that was renewed until the last moment. The wrong guess there was that the answer had to be a time. A lease does two jobs, and they can be parted.
It keeps others out, which is safe to go on with. And it lets its holder act and renew, which is safe to stop. A void lease does only the first.

| how a state machine learns of the restore | |
| --- | --- |
| The command's epoch | Not the same for all replicas: a restore gives its number to the earlier commands too. A blackout changes it as well |
| An entry that opens the new log | It takes no index, so a reader that skips empty blocks or starts from a snapshot would miss it |
| A count of restores in every header | Chosen. One byte a block. The table stores the count that it last saw |

A release of a void lease frees the name, since a lease may last a year. Its verdict is still `ErrEnded`, because `Hold` takes a nil verdict as proof that the lease lasted.

Not covered: a lease that was granted only in the lost history, which tokens fence; and old copies of more than three disks, which pass for a blackout.

## Progress

A subscription's progress was a bare index, so one past the end of a restored log looked finished. Two designs were weighed. To flag a name when its subscription ends in an
`EpochError` needs state that must be cleared, and misses a subscriber that only reports to this node. So a position now carries its epoch, and status asks the same function that admits a subscription.
It costs a mutex for an atomic, once for each applied command.

A position whose proof overrules its epoch shows as diverged until its first block comes.

## A false blame of `Restore`

[Entry 764](../bugs/snapshots-and-trims/0764-a-state-with-many-encodings.md) held that more samples "would only make that rarer". That is so if they are all taken before. With n before and n after, a state must write one
encoding n times and then another n times, which has a chance of at most 4^-n. At 16 that is 2 in 10^10. The later samples are taken only on the way to ending the replica, so they can be spread over
1.5 s, and a clock in the bytes shows too. Putting the state back from its own snapshot was the other idea. It fails for JSON, which merges into a map.
