# A late core votes past its gap

**Problem.** A vote is a prefix of the log, so a core that returns added none until it had all that it had missed. If three
others failed meanwhile, nothing committed: for 19 s after an absence of 40 s at the peak, with four sound cores in touch.
The pause grew with the absence.

## Weighed

1. *Skip to a checkpoint, and fill the hole later.* Tried in [2301](2301-a-core-that-commits-wait-for-skips-its-backlog.md), and it
   lost commands ([2306](2306-the-skip-is-undone.md)). The core claimed blocks that it lacked, and a timeout gave them up.
2. *Votes past a gap, in memory.* A trial of 70 lines took a simulated pause from 10.1 s to 0.78 s after an absence of 20 s.
   After 80 s it still paused for 28.5 s, against 41.2 s, since votes may hold only 96 MiB.
3. *The same, with decided votes parked in files.* Chosen.
4. *Leave parked votes in the segments.* That saves a write. But a start reads only the last segment, a trim removes
   whole ones by their blocks, and salvage knows only blocks. Files of their own touch none of that.
5. *End the gap at a slot that a quorum has in blocks,* so that nobody must find out later that its last slots were decided. That
   needs each core's word to survive its disk, which is R4 of 2301 again. Not built.

## The rules

The policy says when. The machine allows it only so:

- **G1.** Only a sure core passes, and only up to a slot that its leader has applied. The gap is on its disk before the vote.
- **G2.** `Applied` and `LastBlock` stay true, and the log gets no hole. Every status tells `Passed` beside them.
- **G3.** Whoever counts a ledger, to lead or to recover, first applies up to its `Passed`. A read waits for that too.
- **G4.** A core with a gap does not lead, and does not end a recovery.
- **G5.** Its vote names the generation that the leader had applied at the gap's end, and stops at any change of the list.
- **G6.** It accepts no change of the members, and passes none. The leader proposes none that would need it.
- **G7.** A gap lies in one branch, and nothing is passed or parked while a branch is awaited.
- **G8.** A parked file goes only when a synced block covers its last slot.
- **G9.** All of this waits until the core's own log has a block of format 7. So no core of v0.5.0, which would ignore `Passed`,
  is left, and that release refuses the folder.

## Why it is safe

*Four disks.* At a slot's first decision no leader has applied it, so nobody has passed it (G1). The quorum has its batches on
disk. They move from a segment to a file, which is synced first, and stay until a block holds them (G8).

*One value.* The usual proof takes a core x in both the quorum that voted for a slot and the one that elects a later leader. Either x
accepted the slot and lists it, or x knew it decided. Before, that meant that x had applied it, and the leader had to as well. Now it may
also mean that x has passed or parked it, and by G3 the leader has to apply it all the same. So it proposes nothing there.

*Lost disks.* The same step, with the recovering core as the reader. It is sure only once it has applied all that its informants have
passed, so it holds every command that its lost disk was counted for. No step waits for a time, and none takes "nobody in
touch has it" for an answer. That was the fault in 2306.

*Roles, and a core that was set aside.* Such a core is two generations behind, and its return makes two more. It need not
know the roles: those who count its vote do, and count it only in the generation that it names. G5 makes that the generation of
every slot that the vote can decide. The proofs in members.go ask one thing of a core that voted in generation h: whoever uses its ledger
gets to h. G3 gives that. A first guess was that such a vote must not count as a witness's. But a covered core that recovers from
the witnesses applies all that they have passed, so it may wait for the gap's holder, and cannot miss a command.

*Members.* Of five cores, three have a slot. Two are added, and a majority of the seven could lack it. What prevents that is that the
quorum for each addition has all earlier slots. G6 keeps it so. To pass a change that is already decided looks safe too, and is left out.

## The gap's last slots

A, B, C and D decide slot 10, and only A and B learn that. F and G pass it, and park 11 to 20. A and B are then lost. C has only an accept of
slot 10. It cannot lead without F's ledger, which obliges it to apply slot 20, and it cannot apply slot 10 without a leader.

"The highest accept of a quorum is the decided one" would do for an election, but not for a recovery, whose ledgers are no promises and may
be stale. So the end of a gap carries the trail of the decided values. Accepts that lead to that trail are the decided ones, whoever
tells them and whenever. Safety then rests on the trail, as batches and leases already do, and only progress rests on the quorum.

## When parked slots are given up

Copies of all disks may be put back that were made at different moments. One may then have passed slots that no other has yet heard of. Its
claim would hold up the recovery for ever. So a core that is not sure gives up its gap if **all** other cores have answered this run, a
majority is whole, too few are sure, and none has applied, parked or accepted its way to the next mark. With three bad disks or fewer that
cannot be, since the answers are later than the decisions. The new branch then tells readers, as after any such rollback.
It also gives the gap up if a later branch begins within it, which takes a blackout in which its disk counted as lost.

## Restores

A restore took its last commands from the one disk with the longest run of accepts. With a gap, no disk may have that run. It now
joins the folders slot by slot, and checks the run against their marks. A folder whose votes it does not reach is in doubt, so
the operator is asked. A backup does not carry parked slots, since nothing can apply them without the gap: it asks, and
keeps the doubt.

## The pause, step by step

Simulated, with seven cores in three regions and a link of three streams. Each line adds to the one before.

| change | case | before | after |
|---|---|---|---|
| Votes past the gap | Two return after 22 s, as two or three others are lost | about 7 s, by the arithmetic | 0.55 to 0.57 s |
| The same, across changes of the roles | One was set aside, and returns as three are lost | 6.7 to 7.0 s | 0.37 to 0.95 s |
| No doubt about a leader that fell silent before the comeback | The same, with the leader among the three; four runs | 0.41 to 0.96 s | 0.41 to 0.64 s |
| That doubt lasts 125 ms at most if commits need late cores | Three are lost a second after two return; eight seeds | 0.64 to 0.92 s | 0.37 to 0.40 s |

The first three include 250 ms in which fewer than four cores are in touch. So most of what was left was the takeover. It waits
while a comeback may have filled the leader's lines, and slow disks lengthen that wait.

**Tried and dropped:** closing the cursor's window while the vote waits for batches. In one trace the blocks had held the first vote up for
290 ms. Over 16 runs it changed the pause by 0 to 10 ms in most, and by 65 and 125 ms in two.

**A wrong guess about the tests.** 240 fault seeds passed while a slip in decoding made every core with a gap refuse every change of the list. That
is safe, and the runs end with all gaps closed. Only the timed scene with a core set aside showed it.

**Passing for no reason.** On real processes, both returning cores passed their gaps a second before any other core failed. A core that comes back
hears the others one by one, and for an instant they seem too few. That is safe, but each new command is then written three times. Simulated, ten plain
returns made 8 to 20 gaps each. Now the cores that the *leader* hears must be too few as well, and they make none.

## On real processes

On five processors for which work waited 63 to 77% of the time, so the delays say little. With 12,000 commands a second and six receivers:

| absence | longest pause | a core's memory |
|---|---|---|
| 40 s | 0.44 s | 396 MiB |
| 40 s, one core that is set aside, and returns 0.1 s after three are killed | 0.95 s | 480 MiB |
| 5 minutes, before the takeover's doubt was bounded | 1.46 s | 467 MiB |
| 5 minutes | 0.63 s | 586 MiB |

The scenario at its full 40,000 commands a second was more than those processors carry. One run paused for 0.63 s at most, and answered every command
late. Another, cut off 30 s after the load, still had a third unanswered.

## Open: large blocks on a thin line

Three cores return 45 MB late, each behind 16 Mbit/s, and their backlog has blocks of a megabyte and more. They pass their gaps, but commits then
pause for up to 6.5 s, and for 1.2 s at 48 Mbit/s. A cursor always has two blocks on their way, and those seem to hold up the batches. A
window of a single block did not help in one run, on a crowded machine: 11.5 s against 4.9 s. The cursor probably has to send blocks in pieces.
