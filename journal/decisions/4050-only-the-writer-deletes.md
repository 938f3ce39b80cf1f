# Only an archive's own writer lets the cores delete

**The problem.** Two known losses and nine stops had one cause. A deletion waited for a *look* at each registered store, and
anybody could look: `trim`, or another archive's writer. So a store had to be recognized from other machines, and the looks at
several stores had to be of one time. That took a life for looks (30 s), a window for repeated calls (1 s), staleness
for each watcher, and a disguise for v0.4.0. Each fix of one timer had opened a hole beside another (entries 3100 and 3160).

**The rule now.** While an archive is registered, `Trim` and `Expire` only record a wish. The writer sees it, reads its
store, and its motion `Clear` deletes. No answer is stored, so none can grow old. `facts/wishes.go` has the rule, and
`TestOnlyTheWritersMotionDeletesBesideAnArchive` compares it with a model of four numbers.

All options were weighed by reasoning. Only the last of each table was built.

| how many archives | verdict |
| --- | --- |
| Several, each with a follower that answers a request id | The answers must still be of one time, or the first is stale when the last comes |
| Several, and each writer's answer is final | No timer, but the cores may delete what one store has lost since. Kept only for the roll: entry 4051 |
| **One** | The promise holds with no caveat. Further copies come from unregistered writers, or from the bucket |

| a trim without a follower | verdict |
| --- | --- |
| `trim` opens the store, as before | That is the cause of five of the stops |
| It is refused | A nightly `archive; trim` would fill the disks |
| It waits in the log, and `trim` exits 0 | A script would take the commands for deleted |
| **It waits in the log, and `trim` exits 3** | The next run makes it. The API answers `UNAVAILABLE`, so success still means deleted |

**What a wish that is days old needs.**
- The snapshots are judged again by the motion itself. Lost snapshots and the subscriptions are not in the facts, so the
  core that takes the answer asks for them, and limits the motion. The first idea was a leader that keeps lowering the wish.
  It would survey the fleet for as long as a wish stands, and fight a core with a tight disk that raises it.
- That core may not be the one whose disk is tight. So the wish says whether it is urgent.
- A wish names the count of restores and the list of cores. It is void once either differs, so nothing has to remember to clear it.

**A hole that the limit of one opened.** The way to replace a lost archive was to register a second, and then release the first.
With one, a release would come first, and the retention would at once delete the backlog that the cores had kept for it.
`--replace` hands the name over in one motion, which format 6 already had for moves.

**What stays.** The study wanted the stamp of the place in the registration, and no marks or successor ids. Format 6 cannot
record that, so it would have meant two ways to know a copy. The marks stay, and now only writers read them.
