# Limits of leases and submits

Each row was read against the code. In most, two runs need different answers, and look the same to whoever must answer.
None but W33 was staged anew.

**W5, a stalled holder overlaps its successor.** A process can stop between its last look at the clock and its next
write, for any time. To the cores, that is a dead holder. If they wait for it, a dead one keeps the name for ever, which
a lease exists to prevent. A wider margin only needs a longer stall. So only the guarded thing can refuse the write, by
the token.

**W7, old copies of the disks bring back an expired lease.** Copy most disks while a lease is held. In one run the power
fails just then. In the other the lease expires, and the copies are put back. The cores start from the same bytes.
Voiding every lease at each blackout would cover both, but breaks the promise that a lease outlasts one, and the same
copies undo acknowledged commands anyway. `restore` tells the cores which run it is, and voids the leases.

**W8, time and tokens after a restore.** The highest lease time and token are in the history that was lost. Any fixed
leap is too short for some loss. Clocks are the one thing that a restore does not take back, and tokens use them. If
most are set back too, the cluster is in a state that it was in before, and draws what it drew then. Lease time may not
leap by the clock, since voided leases must keep others out until their end.

**W10, a pipe.** The reader of a pipe gets the same end whether its writer has finished or died. To check all lines
first, `submit` would have to wait for that end, and a producer that runs for ever, or waits for an index, would get
nothing committed. A file has neither problem, and `--session` makes a second run safe.

**W11, late calls.** `Renew` may shorten a lease on purpose, and two calls at different replicas have no order but the
log's. `Extend` is the call that never shortens, and the service uses only that. Likewise, an unanswered `Acquire` may
take effect after a `Release`, which is a linearizable order. To refuse it, every replica would keep the id of every
lease that was ever released. `Withdraw` asks for just that, where it is needed.

**W12, a repeat without its name.** Two commands may have the same bytes on purpose. Only an id and a number tell a
repeat from a second command, so one sent under a new id, or none, is a second command. Ids that are never ended must be
forgotten, or the table grows without bound. Sessions are never forgotten, and shut out a second process.

**W13, a withdrawn snapshot at a node that is cut off.** That node gets the same messages whether the snapshot was
withdrawn or not. It could refuse all snapshots, but then no depot would start during a partition. Nor would that spare
the operator a step: a replica that loaded the snapshot a moment earlier must be restarted too.

**W33, a lease request without its key.** It is an ordinary command, and its acknowledgment says truly that it is
committed. No acknowledgment ever meant a grant. To obey it would let any client take any lease despite `--allow`, and
change verdicts in stored logs. To refuse it would break programs of v0.4.0, whose commands are opaque bytes.

**A second reading, by a model that had not written this.** W5, W7, W8 and W12 hold, W10 for plain pipes, and W11 for
`Renew`. The rest show a price, and not that no fix exists: `Release` could remember ids as `Withdraw` does, a
majority's word would end W13, and a new format could refuse W33. So those three are open bugs, with marked tests. That
of W13 stages the cut and not the withdrawal, which the node cannot see.
