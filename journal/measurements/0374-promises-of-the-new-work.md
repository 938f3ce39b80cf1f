# What v0.3.0 promises beyond v0.2.0

The work after f31d17d had never been released when its testing began. Three independent testers, none of whom wrote it, each listed what its documents promise in their part, at 1d28343, and
then aimed at those promises. The entries from 200 on have what they found.

## The core

- C1 Adding, removing, moving or setting aside a core loses nothing; a removed core neither votes nor signs, whatever its disk. (guarantees.md, operations.md#remove-a-core)
- C2 Each step of a change holds commits up about one round trip. (operations.md#change-the-cores)
- C3 A change that would leave no live majority is refused with the reason; each command is safe to repeat; several may run at once. (same)
- C4 After the first change the log has all addresses; running receivers and Go clients learn them; a receiver keeps them; one working address in a configuration suffices, also for an empty core. (same)
- C5 An added core is a learner, then a voter; a blackout waits for learners too. (#add-a-core)
- C6 A removed core need not run; if it does it hands over. (#remove-a-core)
- C7 A move is refused while the core runs; the core may start empty or with its folder; the only core moves while running. (#move-a-core)
- C8 A core silent for 4 to 30 s is set aside, a region covered, and commits resume by themselves after that region's power cut. (#a-core-that-is-away)
- C9 If all witnesses die and the absent core returns, starting any one witness, even empty, resumes commits. (same)
- C10 The roles end two commits after the core is back, or after a witness is silent 0.5 s; witnesses that die further apart stop nothing. (same)
- C11 After a blackout all cores recover alone; an empty spare can stand in if four have disks; or four are vouched for (one a witness). (#start-after-a-blackout)
- C12 A core whose disk was given up, and returns, stops if its last blocks were decided anew. (guarantees.md#deliveries)
- C13 A position with its proof outlasts blackouts and lost disks; readers are told to undo all that differs after copies or a vouch. (guarantees.md)
- C14 Lease time is the same everywhere, never falls, advances when idle, and nobody sees it T past a command's until T has passed since it was sent. (state.md#lease-time)
- C15 Lease time loses a link's delay or two in an election, counts the gap of a pause or lost majority, and goes on from the last block after a full stop. (same)
- C16 Tokens rise, also across restore, rollback and format. (state.md#tokens)
- C17 `restore --of-cluster` takes another cluster's backup of any size. (CHANGELOG.md)
- C18 A failed sync loses nothing after a restart and remount. (CHANGELOG.md)

## Applications

- A1 A position with a proof goes on if the commands are the same, whatever their epoch, and gets EpochError if not; a cut proof gives ErrBadProof. (api.md#positions)
- A2 Stored positions, client ids, data and credentials of v0.2.0 stay good. (CHANGELOG)
- A3 Empty responses say `stale` when cut off 2 s, `stalled` when a known command does not come; Subscriber and tail fail over; ErrStalled after a minute. (api.md#idle-cut-off-or-stalled)
- A4 Inside a Read page, a command's own proof resumes. (api.md#json)
- A5 Lease time is the same everywhere, never falls, advances when idle; nobody sees it T past a command's until T has really passed since that was sent. (state.md#lease-time)
- A6 After a stop of all cores or a restore each lease has the time left that it had. (state.md#lease-time)
- A7 Tokens are below 2^53 and rise, also across restore, rollback and format. (state.md#tokens)
- A8 Hold's context ends on a release, or SafeFor(ttl) after the last good renewal, before the lease can expire; a slow snapshot does not stop it; it leaves nothing behind. (state.md#hold)
- A9 Hold and Claim are served in the order of first requests; Acquire does not pass them; a dead waiter costs 2 s. (state.md#waiting-in-line)
- A10 LeaseService uses the same table as Go programs; a holder is safe for `safeFor` from before its call; Watch answers on release; Acquire with an id can be repeated at any receiver; Withdraw gives up its place or lease. (state.md#over-grpc-and-json)
- A11 already_exists = taken, not_found = ended, invalid_argument/aborted = no effect; the table is published before the first grant; the service starts anew after a restore. (same)
- A12 Lease requests are JSON objects with a member `lease`; numbers may be strings; the index does as a token if the acquire had no id; old commands keep their verdicts. (state.md#requests)
- A13 A replica loads only its Application's line; falls back to the snapshot before, then the log; with From applies every command unless trimmed. (state.md#replicated-state)
- A14 A Store applies each command once across errors and crashes; a Freezer is published without holding up its replica. (state.md#state-in-a-database)
- A15 Each line keeps the newest snapshot and the one before; at most 16 lines; conflict, outdated, ahead, trimmed and other-history publishes are refused. (snapshots.md#publish)
- A16 A slow load outlasts trims, by a backlog file. (snapshots.md#load)
- A17 Every line holds back trims until retired; readers never get a withdrawn snapshot, except at a cut-off node. (snapshots.md#trim, #keep-the-lines)
- A18 A spool's slow, full or failing disk costs only that history. (operations.md#history-on-receivers)
- A19 `submit --json` submits what `tail --json` prints; UTF-16 with a mark becomes UTF-8; tail prints no two commands alike; `export` prints the same. (api.md#command-line)
- A20 A resumed Client that has ended gives ErrUnknown. Receivers and Go clients follow changes of cores. (CHANGELOG)

## The operator's tools

- O1 From v0.2.0 (and v0.1.0 with its steps), data, credentials, client ids and stored positions stay good; v0.2.0 refuses an opened folder. (CHANGELOG#upgrading-from-v020)
- O2 A v0.2.0 snapshot is in the unnamed line, `snapshots name` gives it to an application; roster.json goes into the facts. (docs/snapshots.md, formats.md)
- O3 Hard links keep each core's folder as it was. If no majority ran v0.3.0, going back loses nothing and readers go on. (operations.md#go-back-to-v020)
- O4 Otherwise restore + `submit --json` gives the same bytes and indexes; readers past `end` get EpochError at end+1; export lacks at most 2 s after a crash of all. (same)
- O5 `export` prints what `tail --json` prints, from a backup or a stopped core's folder; `submit --json` takes it. (CHANGELOG#new)
- O6 A backup is full, verified, with snapshots, revocations, roster and all acknowledged before it began; backup/verify/restore say how old its end is. (operations.md#back-up-and-restore)
- O7 A backup brings its list of cores; `restore --of-cluster` takes another cluster's backup, of any size, with none of the old revocations. (same)
- O8 A restore does not forget revocations, nor repeat a lease token. (CHANGELOG#fixed)
- O9 `cores add/remove/move` change a running cluster; each is safe to repeat, several may run at once; one that leaves no live majority is refused; receivers and Go clients follow. (operations.md#change-the-cores)
- O10 A removed core can neither vote nor sign, whatever disk it has. A move is refused while the core runs. (same)
- O11 A core with an empty folder finds its list from any working configured address. (same)
- O12 `trim` takes a majority, others follow; keeps all after each line's newest snapshot; says whom it strands; trimmed commands are not served again. (snapshots.md#trim)
- O13 Retention keeps all after each line's snapshot before the newest (whole log with only one). (same)
- O14 `snapshots withdraw/retire/name` do what the table says; a starting core offers no withdrawn snapshot. (snapshots.md#keep-the-lines)
- O15 `--no-publish` survives renewal; `issue --renew --count` leaves out revoked names; a revoked file leaves the old certificate in force. (snapshots.md, operations.md#renew-credentials)
- O16 After `vouch`, a core that alone had stored the last commands exits on return. (operations.md#start-after-a-blackout)
- O17 From v0.3.0 upgrades roll; a core exits at an unknown motion before storing more. (formats.md#versions)
