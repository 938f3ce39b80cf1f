# Cores that come back with an old or empty disk

## Problem

Two majorities of seven may share one core. If that core's disk was rolled back, it looks healthy and can help a
minority decide something else. The argument that today's design is safe opens `internal/paxos/doc.go`; this is how it
was chosen.

## Options for votes that are still in flight

A vote sent just before the disk was lost can arrive after the core has recovered without it.

1. **Wait out the network.** Safe only for a bound on delay, which is a timeout that can give a wrong answer.
2. **Force a new ballot at each recovery**, two rounds above any seen. It needs no vectors. But each recovery would cost
   a change of leader, and it is right only if no candidate can be more than a round ahead of the majority, which would
   have put the complaint logic, a policy, into the safety argument.
3. **Crash vectors** (Michael, Ports, Sharma and Szekeres, DISC 2017). Each status carries every core's incarnation, 7
   bytes as a rule. Chosen. `TestVoteOfAnEarlierRunCompletesNoQuorum` walks through the case.

None of this was timed: only the third is both safe and free of takeovers.

## Traps found on paper

- **An adopted accept must not be a vote.** Three cores accept a value, the other four elect a leader who proposes
  something else, and one of those four loses its disk. If it learned the first value back and announced it, that value
  would have four votes. So it only reports it in ledgers.
- **A ballot can be used twice without any bad disk.** The leader's own disk need not be in the majority, so it may win,
  propose and restart before its own promise is synced. Ballots therefore carry a random number of the process.
- **Learning a decision is not enough.** A recovering core that holds the right value under a low ballot could, after a
  restart, lose to a wrong value under a higher one. A decision learned from a peer is stored under an infinite ballot.
- **Two empty disks wait for each other** if the first round of recovery already insists on current incarnations,
  since neither knows its own. Only the second round does.

## One mechanism for two jobs

A new leader and a recovering core need the same thing: ledgers from enough cores, everything applied that those have
applied, and every batch that they name. Both use `ledger.go`. A held ledger is replaced only after 2 s: under load the
newest is always ahead, and a core chasing it might never finish.
