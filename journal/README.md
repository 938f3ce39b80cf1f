# The journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry is true of the commits
that it names. [The manual](../README.md#documentation) describes today's product.

## Up to v0.2.0

| entries | subject |
| --- | --- |
| 1, 16, 108 | The baseline, the main number, and the figures of earlier commits |
| 10 to 19, 90 to 94, 99 | Agreement: payloads, waits, takeover, lost disks, thin links |
| 20 to 29, 96, 110 | The log, the cores' simulator, backups, epochs and snapshots |
| 30 to 35 | Credentials, transport and installing |
| 40 to 46 | Submitting |
| 50 to 59 | The first gossip, since replaced |
| 60 to 69, 98 | Receivers, snapshots, time, leases and the fleet's view |
| 70 to 80 | The lab, the fleet's simulator and the peers |
| 85, 97, 109 | Checking the promises |
| 100 to 107 | The second gossip, on whose cursors and windows today's is built |

## From v0.2.0 to v0.3.0

### Gossip

- [140](140-a-trim-at-the-head.md): A trim at the head
- [142](142-lazy-path.md): The lazy path
- [143](143-zones-and-parents.md): Zones and parents
- [144](144-uplinks-and-windows.md): Uplinks and windows
- [145](145-laggards.md): Laggards
- [146](146-full-size.md): The full size
- [147](147-a-second-connection.md): A second connection on a long link
- [148](148-whose-queue-is-it.md): Whose queue is it?
- [149](149-each-change-by-itself.md): Each change by itself
- [150](150-parts-sized-by-time.md): Parts sized by time
- [151](151-the-time-between-blocks.md): The time between blocks
- [152](152-what-a-piece-costs.md): What a piece costs, and a receiver's memory
- [153](153-small-pieces-on-a-busy-machine.md): Small pieces with pulls and zones, on real processes
- [180](180-a-lane-on-each-receivers-disk.md): A lane on each receiver's disk
- [181](181-a-spool-that-nothing-rests-on.md): A spool that nothing rests on

### Agreement, and changing the cores

- [154](154-history-gives-way.md): History gives way to agreement
- [155](155-patience-follows-stalls.md): Patience follows the stalls
- [156](156-after-the-leaders-pause.md): After the leader's pause, and what is left above the floor
- [157](157-a-late-cores-queue.md): The queue that a late core makes
- [160](160-setting-a-core-aside.md): Setting a core aside
- [161](161-changing-the-cores.md): Changing the cores
- [184](184-one-quorum-struck-out.md): One quorum struck out
- [185](185-three-kinds-of-stale-news.md): Three kinds of stale news
- [186](186-pauses-that-added-up.md): Pauses that added up

### Facts, snapshots and trims

- [120](120-facts-in-the-log.md): Facts in the log
- [121](121-snapshots-as-motions.md): Snapshots as motions
- [122](122-a-burst-is-forgotten.md): A burst is forgotten
- [123](123-snapshots-by-name.md): Snapshots by name
- [124](124-readers-that-outlast-a-bad-or-slow-snapshot.md): Readers that outlast a bad or slow snapshot
- [133](133-revocations-in-the-log.md): Revocations in the log
- [134](134-trims-on-a-core-that-is-behind.md): Trims on a core that is behind
- [171](171-snapshots-on-slow-links.md): Snapshots on slow links
- [172](172-what-a-stale-node-may-say.md): What a stale node may say, and what the checks may excuse

### Disks and histories

- [125](125-a-position-proves-its-history.md): A position proves its history
- [126](126-a-leap-that-hides-no-undo.md): A leap that hides no undo
- [132](132-after-a-failed-sync.md): After a failed sync
- [175](175-a-proof-in-each-position.md): A proof in each position
- [176](176-a-lost-disk-that-returns.md): A lost disk that returns
- [187](187-a-vouch-for-old-copies.md): A vouch for old copies

### Time, leases and replicas

- [127](127-a-clock-for-leases.md): A clock for leases
- [128](128-checking-the-clock-for-leases.md): Checking the clock for leases
- [129](129-tokens-and-the-point-where-rules-change.md): Tokens, and the point where the rules of leases change
- [130](130-waiting-in-line.md): Waiting in line, and a Hold that holds
- [131](131-where-leases-are-served.md): Where leases are served
- [170](170-state-in-a-database.md): State in a database

### Status and the command line

- [135](135-a-reader-that-gets-nothing.md): A reader that gets nothing
- [136](136-misread-or-falsely-calm.md): Misread input, and false calm
- [173](173-the-roster-in-the-log.md): The roster in the log
- [174](174-what-the-page-does-not-know.md): What the page does not know, and a warning of little room

### Upgrades and installing

- [164](164-messages-that-a-later-version-can-extend.md): Messages that a later version can extend
- [165](165-the-way-back-from-an-upgrade.md): The way back from an upgrade
- [166](166-package-image-and-manifests.md): The package, the image and the manifests

### Measuring and checking

- [137](137-a-simulator-that-predicts.md): A simulator that predicts
- [138](138-judging-many-draws.md): Judging many draws
- [139](139-a-witness.md): A witness
- [141](141-the-third-independent-check.md): The third independent check
- [182](182-the-fourth-independent-check.md): The fourth independent check
- [188](188-which-test-shows-which-fault.md): Which test shows which fault of v0.2.0
- [189](189-four-doubts.md): Four doubts, and which were wrong answers
- [190](190-what-fills-the-machine-at-night.md): What fills the machine at night
- [193](193-the-fifth-independent-check.md): The fifth independent check

### Bugs of v0.2.0, and of their fixes

- [200](200-a-repair-that-did-not-last.md): A repair that did not last (K100)
- [201](201-a-patch-of-an-undone-block.md): A patch of an undone block (K118)
- [202](202-other-peoples-files.md): Other people's files (K108)
- [203](203-segments-deleted-under-a-core.md): Segments deleted under a core (K160)
- [204](204-a-backup-that-did-not-know-its-end.md): A backup that did not know its end (K104, K105, K103)
- [205](205-a-backup-proves-that-it-is-current.md): A backup proves that it is current (K2)
- [206](206-recipes-that-were-run-twice.md): Recipes that were run twice (K107)
- [207](207-two-recipes-chose-the-wrong-copy.md): Two recipes chose the wrong copy (K161)
- [208](208-intact-commands-called-lost.md): Intact commands called lost (K117)
- [209](209-a-scrub-that-fell-behind.md): A scrub that fell behind (K6)
- [210](210-no-inodes-left.md): No inodes left (K145)
- [211](211-the-way-back-lost-the-roster.md): The way back lost the roster
- [212](212-a-trim-that-did-not-help.md): A trim that did not help (K106)
- [213](213-retentions-that-kept-too-much.md): Retentions that kept too much (K136)
- [214](214-what-deletes-stored-bytes.md): What deletes, cuts or overwrites stored bytes
- [215](215-two-bugs-that-were-already-fixed.md): A failed sync, and a disk that stayed low (K1, K135)
- [216](216-lost-blocks-starved-repairs.md): Lost blocks starved repairs
- [217](217-a-trim-that-landed-in-damage.md): A trim that landed in damage
- [230](230-a-checkpoint-took-the-whole-log.md): A neighbor's checkpoint took a core's whole log (K101)
- [231](231-a-batch-was-ordered-twice.md): A batch was ordered twice, and a refused command delivered (K111)
- [232](232-wants-that-only-a-dead-core-could-fill.md): A ready core never committed again (K130)
- [233](233-a-checkpoint-that-began-again.md): A checkpoint's transfer began again for ever (K143)
- [234](234-dated-after-the-outage.md): An acknowledged command was dated after the outage that followed (K125)
- [235](235-a-leader-that-heard-nobody.md): A leader that nobody could reach stopped the time (K134)
- [236](236-holders-after-a-pause.md): Two holders after a pause of all cores (K13)
- [237](237-time-under-rapid-elections.md): No lease expired under rapid elections, or after a jump of the clocks (K16)
- [238](238-one-slow-clock.md): One slow clock let two holders overlap (K126)
- [239](239-a-lag-that-lay-with-the-parent.md): A restarted core stayed "catching up" (K133)
- [240](240-a-one-way-ring.md): Cores in a one-way ring committed nothing (K139)
- [241](241-a-trim-from-an-undone-log.md): An undone trim or list of cores was believed (K110, by another way)
- [260](260-client-ids-follow-the-clocks.md): A client id was handed out twice (K102)
- [261](261-chunks-have-no-epoch.md): After a blackout, a snapshot crawled through a receiver, or never came (K138)
- [262](262-a-founding-draws-one-number.md): A founding never ended if its proposer lost its disk (K38)
- [263](263-a-node-that-is-not-sure-waits.md): Readers that had lost nothing were told to undo everything (K112)
- [264](264-an-undone-log-teaches-nothing.md): A disk that returned after a rollback was spliced into the new history (K110)
- [265](265-a-log-is-confirmed-before-it-is-served.md): A core that had missed a restore served the undone history (K22)
- [266](266-a-vouch-stays-on-its-machine.md): After a vouch for a copy, the former machine undid a commit (K7)
- [267](267-undecided-proposals-in-copies.md): After a rollback, readers were told to undo too little (K10)
- [268](268-a-leap-hid-an-undo.md): A reader whose commands were undone leapt by a snapshot, and was not told (K11)
- [269](269-tokens-after-a-restore.md): After a restore, two holders got one token (K15)
- [270](270-a-region-returns-while-a-core-is-away.md): Six of seven cores ran, and nothing committed (K35)
- [290](290-a-lost-disk-and-its-snapshots.md): A lost disk and its snapshots (K109)
- [291](291-ready-without-the-snapshot.md): Ready without the snapshot (K103)
- [292](292-publish-that-published-nothing.md): A `Publish` that published nothing
- [293](293-a-blank-snapshot-and-a-running-replica.md): A blank snapshot and a running replica
- [294](294-a-publisher-and-a-hung-disk.md): A publisher and a hung disk (K131)
- [295](295-a-trim-that-read-hid.md): A trim that `Read` hid (K119)
- [296](296-a-gap-judged-on-old-word.md): A gap judged on old word (K122)
- [297](297-a-leap-over-lost-commands.md): A leap over lost commands (K137)
- [298](298-a-snapshot-behind-a-trim.md): A snapshot behind a trim (K3)
- [299](299-trims-taken-on-hearsay.md): Trims taken on hearsay
- [300](300-a-snapshot-that-no-core-has.md): A snapshot that no core has
- [301](301-an-operators-request-made-late.md): An operator's request, made late
- [302](302-bad-and-foreign-snapshots.md): Bad and foreign snapshots, and replicas that skipped (K4, K12, K18)
- [303](303-trims-that-stranded-or-came-undone.md): Trims that stranded readers, or came undone (K5, K19, K30)
- [304](304-full-disks-slow-loaders-and-thin-lines.md): Full disks, slow loaders and thin lines (K33, K34, K37)
- [305](305-a-large-command-on-a-thin-uplink.md): A large command on a thin uplink (K37)
- [306](306-an-epoch-through-json.md): An epoch through JSON
- [320](320-another-commands-refusal.md): Another command's refusal
- [321](321-resuming-after-a-timeout.md): Resuming after a timeout
- [322](322-a-predecessors-late-attempts.md): A predecessor's late attempts
- [323](323-a-loss-as-the-work-returns.md): A loss as the work returns
- [324](324-what-submit-commits.md): What submit commits
- [325](325-when-a-pipeline-ends.md): When a Pipeline ends
- [326](326-the-node-example-from-zero.md): The Node example from index 0
- [327](327-refusing-a-predecessors-command.md): Refusing a predecessor's command
- [328](328-one-receivers-word.md): One receiver's word
- [329](329-a-disk-that-hangs-on-reads.md): A disk that hangs on reads
- [330](330-patience-with-a-dead-node.md): Patience with a dead node
- [331](331-a-cores-expired-certificate.md): A core's expired certificate
- [332](332-a-name-with-silent-addresses.md): A name with silent addresses
- [333](333-hung-uploads.md): Hung uploads, and a million empty commands
- [334](334-a-signed-block-that-is-malformed.md): A signed block that is malformed
- [335](335-a-release-by-another.md): A release by another
- [336](336-lease-requests-by-a-rule.md): Lease requests by a rule
- [337](337-misread-input-and-output.md): Misread input and output
- [338](338-a-cut-off-receiver-and-read.md): A cut-off receiver and Read
- [339](339-hold-under-strain.md): Hold under strain
- [340](340-what-close-left-behind.md): What Close left behind
- [350](350-retire-and-a-receiver-that-never-reported.md): `retire`, and a receiver that had never reported (K71)
- [351](351-a-log-that-nobody-reads.md): A log that nobody reads (K144, K153)
- [352](352-all-is-well-while-disks-hang.md): "All is well" while nothing commits (K123)
- [353](353-a-dead-depot-and-a-doubled-one.md): A dead depot and a doubled one cancel out (K124)
- [354](354-the-date-of-a-renewed-certificate.md): The fleet's view shows a renewed certificate's old date (K124)
- [355](355-the-129th-name.md): No subscription is expected after a depot's 128th name (K124)
- [356](356-status-under-another-name.md): A receiver answers `status --receivers` under another's name (K152)
- [357](357-a-revoked-file-replaces-a-good-one.md): A node swaps its good certificate for a revoked one (K150)
- [358](358-a-damaged-revocation-stops-a-start.md): One flipped bit in the revocations stops a node's start (K142)
- [359](359-a-revocation-that-met-a-full-disk.md): A revocation that met a full disk is never saved (K151)
- [360](360-a-connection-outlives-its-certificate.md): An expired certificate keeps its connection (K52)
- [361](361-depots-with-one-private-address.md): Depots with one private address (K140)
- [362](362-one-holder-takes-all-subscriptions.md): One holder takes all of a node's subscriptions (K51)
- [363](363-a-lag-starts-over.md): A lag starts over with its receiver (K124)
- [364](364-keys-of-an-http-connection.md): An HTTP connection never gets new keys (K52)
- [365](365-a-late-repeat-shortens-a-lease.md): A late repeat shortens a lease
- [366](366-a-withdrawn-claim-is-granted.md): A withdrawn claim is granted
- [367](367-hold-outlives-its-replica.md): `Hold` leaves its lease behind when its replica ends
- [368](368-a-proof-takes-a-second-place.md): Proving a position takes a second subscription
- [369](369-the-first-change-spreads-a-wrong-address.md): The first change of cores spreads a wrong address
- [370](370-a-removal-beside-a-laggard.md): A removal loses a snapshot, or stops the commits
- [371](371-a-running-core-is-moved.md): A running core is moved
- [372](372-a-removed-core-looks-idle.md): A removed core looks like an idle stream
- [373](373-holes-in-access-that-stay.md): Four holes in access that stay open (K51, K52)
- [374](374-promises-of-the-new-work.md): What v0.3.0 promises beyond v0.2.0
- [375](375-a-fork-that-nobody-recalls.md): A fork that nobody recalls (K22, by another way)
- [376](376-a-resume-on-a-thin-line.md): A resume on a thin line never ends
- [377](377-a-release-hides-a-loss.md): A deferred release hides a loss (K115, by another way)
- [378](378-a-stopped-standby-on-a-slow-line.md): A stopped standby keeps a reader from its slow node
- [379](379-a-name-whose-first-address-hangs.md): A name whose first address hangs (K145, by another way)
- [380](380-a-standbys-last-empty-block.md): A standby's last empty block hides a trim
- [381](381-a-receiver-that-came-before-the-founding.md): A receiver that came before the founding
- [382](382-a-refill-that-is-overtaken.md): A refill that a retention overtook
- [400](400-two-histories-of-a-grown-cluster.md): Two histories of a cluster that had grown
- [401](401-lease-time-after-a-restore.md): A restore took lease time back unnoticed
- [402](402-a-covered-core-with-an-empty-disk.md): A covered core with an empty disk waited for ever
- [403](403-restoring-a-core-that-was-added-again.md): A backup could not be restored once a core had been removed and added again
- [404](404-a-leftover-core-stranded-an-empty-one.md): A leftover core stranded a core that started empty
- [420](420-what-had-become-weaker.md): What had become weaker
- [421](421-a-crowd-returns.md): A crowd returns
- [422](422-fleets-with-room.md): Fleets with room that are late
- [423](423-staying-behind-after-an-overload.md): Staying behind after an overload
- [424](424-cores-behind-a-thin-link.md): Cores behind a thin link
- [425](425-busy-hosts.md): Busy hosts
- [426](426-large-commands-and-nat.md): Large commands, and fleets behind NAT
- [427](427-leaders-and-herds.md): Leaders that change, and herds
- [428](428-a-hostile-neighbor.md): A hostile neighbor
- [429](429-a-reader-after-a-blackout.md): A reader after a blackout
- [430](430-the-first-block-after-a-trim.md): The first block after a trim
- [431](431-what-the-checkers-excuse.md): What the checkers excuse
- [450](450-a-cut-off-core-hides-a-snapshot.md): A cut-off core hides a snapshot
- [460](460-a-repair-from-before-the-upgrade.md): A repair from before the upgrade (the rest of K100)
- [461](461-removals-beside-a-core-that-still-fills.md): Removals beside a core that still fetches blocks
- [470](470-a-silent-core-holds-up-a-refill.md): A silent core held up a refill
- [471](471-a-restart-in-a-refill-ends-the-retention.md): A restart during a refill ended the retention
- [472](472-a-trim-goes-by-a-lost-snapshot.md): A trim went by a lost snapshot
- [486](486-a-lost-block-forbids-a-removal.md): A lost block forbade a removal
- [487](487-a-checkpoint-judged-by-a-setting.md): A checkpoint judged by its sender's setting
- [490](490-patches-that-are-deleted.md): Patches that are deleted under a core
- [500](500-deleted-files-that-went-unnoticed.md): Deleted files that went unnoticed
- [501](501-a-bad-sector-from-before-the-upgrade.md): A bad sector from before the upgrade (the rest of K100)
- [502](502-a-vouch-for-a-copy-of-the-files.md): A vouch for a copy on a machine with the same id (the rest of K7)
- [503](503-a-backup-that-a-trim-overtook.md): A backup that a trim overtook, and an export of a short one
- [520](520-trimmed-though-a-core-keeps-it.md): Trimmed, though a core keeps it
- [521](521-a-stranded-core-serves-no-reader.md): A stranded core serves no reader (open)
- [522](522-a-stranded-core-served-for-a-moment.md): A stranded core served for a moment
- [540](540-what-a-restore-cannot-know-of-leases.md): What a restore cannot know of leases
- [541](541-an-ousting-that-was-forgotten.md): Ousted cores took up the undone history again
- [542](542-leftovers-drew-an-empty-core-in.md): Leftover cores drew an empty core into an undone history
- [543](543-an-outage-that-a-core-ran-through.md): Lease time dropped an outage that a core ran through
- [544](544-files-put-back-over-a-restore.md): Files that were put back over a restore mixed two histories
- [545](545-a-forgotten-fork-went-on-by-slots.md): A log with a forgotten fork went on by slots (K22, K110)
- [546](546-a-restore-after-a-move.md): A restore never ended if a core had been moved since the backup
- [547](547-an-emptied-founder-exited.md): An emptied founder exited if it started first after a blackout
- [560](560-one-rule-for-a-resume.md): One rule for a resume (K23, K114)
- [561](561-recalls-in-pages.md): A resume after a timeout hangs on a thin line
- [562](562-shares-and-owners-in-the-client-table.md): Shares and owners in the client table (K51)
- [565](565-a-retry-taken-for-a-timeout.md): A retry taken for a timeout
- [566](566-a-process-without-a-trail.md): A process without a trail, after one with a trail
- [567](567-an-idle-process-is-not-shut-out.md): A resumed process that has sent nothing new is not shut out (open)
- [580](580-a-full-uplink-passed-for-noise.md): A full uplink passed for noise
- [581](581-every-link-was-taken.md): Every link was taken
- [582](582-a-budget-for-finds.md): A budget for Finds
- [583](583-turns-for-laggards.md): Turns for laggards
- [600](600-a-test-that-ran-out-of-time.md): A test that ran out of time
- [601](601-hold-returned-nil-without-a-verdict.md): `Hold` returned nil without a verdict (K115, by a third way)
- [602](602-damage-in-a-temporary-file.md): Damage in a temporary file was delivered
- [603](603-the-lease-service-and-a-full-disk.md): A full disk locked out the lease service (K33, by another way)
- [604](604-submit-named-a-later-line.md): `submit` named a later line than the first that failed
- [605](605-a-hung-folder-silenced-a-receiver.md): A hung data folder silenced a receiver
- [606](606-revocations-choked-a-thin-line.md): Many revocations choked a thin line
- [607](607-a-storm-of-handshakes.md): Cores that were short of processor time drowned in handshakes
- [608](608-a-hung-node-and-a-question-about-snapshots.md): A replica waited 10 s on a hung first address (K132, by another way)
- [609](609-tail-wrote-no-snapshot.md): `tail --snapshot-if-trimmed --count 0` wrote nothing
- [610](610-a-burst-on-a-thin-link.md): A burst on a thin link between cores all but stopped commits
- [611](611-batches-that-expired-while-awaited.md): After a power cut, cores behind a thin link never recovered
- [612](612-a-stand-in-began-at-hung-nodes.md): A slow snapshot and hung addresses cost `Hold` its lease
- [613](613-leftovers-beside-a-restored-core.md): Leftover cores went on beside a restored core that lacked a quorum
- [614](614-a-list-that-waited-for-a-quorum.md): An ousted core kept an empty core out after a blackout
- [615](615-lease-time-and-a-leader-that-survives.md): Lease time dropped a power cut that the leader ran through
- [616](616-a-founder-that-missed-a-change.md): A founder that missed the first change of cores never started again
- [617](617-a-trim-that-was-called-refused.md): `trim` said that nothing was trimmed, and it was
- [618](618-snapshots-and-moved-cores.md): After a restore, snapshots and trims did not find moved cores
- [619](619-two-bugs-that-stay-open.md): A lost block stops a refill, and an emptied founder takes a port
- [620](620-one-core-cost-all-the-fallback.md): One core cost all the fallback
- [621](621-a-lost-snapshot-beside-a-down-core.md): A lost snapshot beside a core that is down
- [622](622-one-cores-retention-refused-a-publish.md): One core's retention refused a publish
- [623](623-grants-before-any-table.md): Grants before any table
- [624](624-a-granted-claim-called-refused.md): A granted claim was called refused
- [625](625-a-withdrawal-gave-up-too-soon.md): A withdrawal gave up too soon
- [626](626-a-leap-over-no-lost-command.md): A leap over no lost command
- [641](641-a-checker-that-counted-by-the-wrong-list.md): The simulator's checker counted a quorum by the wrong list
- [640](640-a-second-reading-of-changed-tests.md): A second reading of changed tests
- [642](642-an-ended-client-panicked.md): An ended client panicked
- [643](643-what-the-last-fixes-left.md): What the fixes of snapshots, trims and starts left

## From v0.3.0 to v0.4.0

- [900](900-format-5.md): Format 5
- [901](901-leases-and-progress-after-a-restore.md): Leases and progress after a restore
- [910](910-one-trim-point.md): One trim point
- [920](920-named-sessions.md): Named sessions
- [930](930-signed-histories.md): Signed histories
- [940](940-a-start-rewinds.md): A start rewinds, and cuts nothing
- [941](941-what-the-last-disk-can-prove.md): What the last disk can prove
- [945](945-what-a-command-may-take-for-granted.md): What a command may take for granted
- [950](950-tests-in-virtual-time.md): Real nodes in virtual time
- [951](951-back-into-an-undone-branch.md): A receiver went back into an undone branch
- [955](955-a-spare-in-place-of-a-vouch.md): A spare in place of a vouch (K206)
- [960](960-cores-in-the-simulators-queues.md): The cores in the simulator's queues
- [961](961-a-zone-that-floods-its-link.md): A zone that floods its own link
- [962](962-links-that-fill-together.md): Zones that round trips do not show
- [970](970-no-herd.md): When all uplinks narrow together
- [971](971-strands.md): As many connections as raise a link's rate
- [980](980-a-reading-of-the-changed-tests.md): A reading of the changed tests
- [1000](1000-one-way-to-copy-a-log.md): One way to copy a log, and a restore to any moment
- [1001](1001-what-a-signature-cannot-settle.md): What a signature cannot settle
- [1010](1010-checkpoint-files-and-holes.md): Checkpoint files, and holes
- [1020](1020-the-archives-objects.md): The archive's objects
- [1029](1029-restores-within-one-archive.md): Restores within one archive
- [1030](1030-the-patience-of-least-wait.md): The patience of least wait, and the rest of a takeover
- [1031](1031-a-round-for-each-block.md): A round for each block, and rest when idle
- [1040](1040-where-to-pack.md): Where to pack
- [1050](1050-a-trace-by-stage.md): A trace by stage
- [1051](1051-draining-a-backlog.md): Draining the backlog after a commit gap
- [1052](1052-encrypting-once.md): Encrypting a piece once, and reading a block once
- [1060](1060-why-real-zones-flooded.md): Why real zones flooded their link
- [1061](1061-what-goes-first-on-a-full-line.md): What goes first on a full line
- [1070](1070-a-ledger-for-the-uplink.md): A ledger for the uplink
- [1071](1071-a-budget-for-talk.md): A budget for talk
- [1090](1090-a-second-reading-of-the-tests.md): A second reading of the changed tests
- [1100](1100-keys-and-who-may-use-them.md): Keys, and who may use them
- [1101](1101-reading-some-keys.md): Reading some keys
- [1102](1102-stalled-sends-wait-in-a-file.md): Stalled sends wait in a file
- [1110](1110-the-read-index.md): The read index
- [1111](1111-await.md): Await
- [1120](1120-a-renewal-is-no-secret.md): A renewal is no secret
- [1121](1121-one-address-is-a-condition.md): One address is a condition
- [1122](1122-a-firewall-that-forgets-all-flows.md): A firewall that forgets all flows
- [1130](1130-rolling-formats.md): A change of format that rolls
- [1131](1131-what-a-follower-costs.md): What an archive's writer costs commits
- [1140](1140-lines-that-overflow.md): Lines that overflow
- [1141](1141-statuses-on-a-thin-link.md): Statuses on a thin link
- [1142](1142-what-limits-the-storm.md): What limits the storm
- [1150](1150-why-packed-commands-were-slower.md): Why packed commands were slower
- [1151](1151-what-is-left-of-a-relays-cost.md): What is left of a relay's cost
- [1160](1160-what-a-full-line-carries.md): What a full line carries
- [1161](1161-relays-pay-for-depth.md): Relays pay for depth
- [1170](1170-a-crowd-at-full-size.md): A crowd at full size
- [1171](1171-what-late-draws-have-in-common.md): What late draws have in common
- [1180](1180-a-thousand-processes.md): A thousand processes after the work on zones, herds and uplinks
- [1190](1190-who-was-late.md): Who was late in the last hour
- [1200](1200-a-roll-call-before-a-loss.md): A roll call before a block counts as lost
- [1201](1201-simulate-the-code-that-runs.md): Simulate the code that runs
- [1210](1210-what-a-silence-may-hide.md): What a silence may hide
- [1220](1220-a-depot-from-the-docs.md): A depot from the docs alone
- [1221](1221-what-format-5-costs-each-interface.md): What format 5 costs each interface
- [1230](1230-the-silence-before-a-start.md): The silence before a depot's start
- [1250](1250-a-third-reading-of-the-changed-tests.md): A third reading of the changed tests
- [1300](1300-await-counts-all.md): Await counts all
- [1310](1310-references.md): A node names its references
- [1311](1311-one-signature-for-many-skips.md): One signature for many skips
- [1312](1312-the-writer-stays.md): An archive's writer stays with the leader
- [1313](1313-the-gap-is-packing.md): The interfaces' gap is packing
- [1320](1320-a-takeover-during-a-comeback.md): A takeover during a comeback
- [1321](1321-after-a-takeover.md): After a takeover
- [1330](1330-floors-in-bytes.md): Floors in bytes are seconds on a thin line
- [1340](1340-a-herd-with-no-room.md): A herd with no room
- [1341](1341-two-importers-that-both-give-way.md): Two importers that both give way
- [1350](1350-nat-liars-and-a-short-host.md): NAT, liars and a short host
- [1360](1360-the-simulator-runs-the-chores.md): The simulator runs the server's chores
- [1380](1380-two-libraries-weighed.md): Two libraries, weighed
- [1381](1381-the-release-on-many-machines.md): The release on many machines
- [1382](1382-three-late-seeds.md): Three seeds that failed last
- [1390](1390-five-more-tries-at-a-relays-cost.md): Five more tries at a relay's cost
- [1391](1391-memory-while-catching-up.md): Memory while catching up
- [1400](1400-a-connection-is-one-process.md): A connection is one process
- [1430](1430-a-removed-core-held-a-publisher.md): A removed core held a publisher for ever
- [1440](1440-the-independent-check-of-v040.md): The independent check of v0.4.0
- [1450](1450-a-fourth-reading-of-the-changed-tests.md): A fourth reading of the changed tests

## From v0.4.0 to v0.5.0

- [1500](1500-a-block-used-after-its-loan.md): A resumed stream got other commands (W20)
- [1501](1501-one-judge-of-positions.md): The archive's readers judged positions by themselves (W22)
- [1502](1502-work-that-outlasts-a-read.md): A page that called the stream idle, and three that hung (W35, H28)
- [1503](1503-needless-and-missing-errors-of-readers.md): Four wrong answers of `tail`, proofs and `Locate` (W34)
- [1504](1504-a-position-without-a-proof.md): A reader without a proof is told to undo what is unchanged (W4)
- [1505](1505-locate-in-an-undone-history.md): `Locate` bisected an undone history
- [1510](1510-the-live-stream-goes-first.md): A snapshot made a depot's live reader late (D20)
- [1520](1520-what-the-fixes-cost.md): What the first fixes since v0.4.0 cost
- [1600](1600-a-shift-between-two-clocks-is-no-queue.md): A shift between two clocks is no queue
- [1601](1601-no-lone-witness.md): No lone witness
- [1602](1602-retentions-outlast-silence-and-removal.md): Retentions outlast silence and removal
- [1603](1603-a-rewound-log-still-has-its-blocks.md): A rewound log still has its blocks
- [1604](1604-able-cores.md): Able cores
- [1605](1605-a-snapshot-out-of-reach.md): A snapshot out of reach
- [1606](1606-a-refused-replacement.md): A refused replacement
- [1607](1607-a-failed-read-answers-no-roll-call.md): A failed read answers no roll call
- [1608](1608-two-slips-in-changing-the-cores.md): Two slips in changing the cores
- [1609](1609-three-checks-put-back.md): Three checks put back
- [1610](1610-one-clock-and-the-epoch.md): One clock and the epoch
- [1700](1700-an-archives-id-stands-for-one-place.md): An archive's id stands for one place
- [1701](1701-what-a-restore-needs-of-an-archive.md): What a restore needs of an archive
- [1702](1702-a-failed-read-is-no-damage.md): A failed read is no damage, and a lost end is no end
- [1703](1703-where-an-archives-epochs-begin-and-end.md): Where an archive's epochs begin and end
- [1704](1704-writers-that-did-not-move-on.md): Writers that did not move on
- [1705](1705-what-an-archive-cannot-do.md): What an archive cannot do
- [1706](1706-an-archive-that-ranks-the-live-history-lower.md): An archive that ranks the live history lower
- [1707](1707-what-the-archives-fixes-broke.md): What the archive's fixes broke
- [1800](1800-a-restore-takes-the-highest-ballot.md): A restore takes the highest ballot (L20, L5)
- [1801](1801-a-restore-asks-about-a-doubtful-end.md): A restore asks about a doubtful end (L24, L2)
- [1802](1802-a-failed-read-is-not-damage.md): A failed read is not damage (L27, W29, H23)
- [1803](1803-a-trimmed-segment-stayed-open.md): A trimmed segment stayed open (H23)
- [1804](1804-going-back-lost-older-commands.md): Going back from an upgrade lost older commands (L21)
- [1805](1805-a-restore-that-was-given-up.md): A restore that was given up left a blackout (H26)
- [1806](1806-found-signed-beside-a-silent-majority.md): `found` signed beside a silent majority (L1, C16)
- [1807](1807-trim-through-the-api-did-not-check.md): `Trim` through the API did not check (L8)
- [1808](1808-backups-that-passed-and-were-not-whole.md): Backups that passed, and were not whole
- [1809](1809-limits-of-restores-and-upgrades.md): Limits of restores and upgrades (L3, L4, L11, W34)
- [1810](1810-two-recipes-that-lost-files.md): Two recipes that lost files
- [1811](1811-a-core-outlived-failed-syncs.md): A core outlived failed syncs
- [1812](1812-resends-count-in-the-size-of-the-log.md): Resends count in the size of the log
- [1813](1813-a-leap-over-votes.md): A leap over a core's own votes (L10)
- [1900](1900-every-served-worker-counts.md): Every served worker counts
- [1901](1901-await-on-a-healthy-fleet.md): Await failed on a healthy fleet
- [1902](1902-readers-that-finalize-cannot-know.md): Readers that `finalize` cannot know
- [2000](2000-a-session-went-on-after-a-timeout.md): A session went on after a timeout (W23)
- [2001](2001-the-examples-skipped-new-orders.md): The examples skipped new orders (W24)
- [2002](2002-submit-committed-half-a-file.md): `submit` committed half a file (W25)
- [2003](2003-a-configured-list-became-one-value.md): A list in `--config` became one value (W30)
- [2004](2004-the-node-example-stayed-with-a-hung-receiver.md): The Node example stayed with a hung receiver (H30)
- [2005](2005-a-current-read-showed-an-expired-lease.md): A current read showed an expired lease (W31)
- [2006](2006-replicas-of-some-keys.md): Replicas of some keys (H30)
- [2007](2007-the-ids-of-attempts.md): The ids of attempts to get a lease (W32)
- [2008](2008-callers-believed-a-revoked-node.md): Callers believed a revoked node (S20, S21)
- [2009](2009-leases-published-by-naming-a-line.md): The table of leases was published by naming a line (S22)
- [2010](2010-a-slow-clock-revoked-nothing.md): A slow clock revoked nothing (S23)
- [2011](2011-a-new-key-locked-out-the-old-one.md): A new key locked out the old one (H26)
- [2012](2012-the-examples-never-got-a-large-command.md): The Python example never got a large command
- [2013](2013-undone-lease-requests-submitted-again.md): Undone lease requests were submitted again (W9)
- [2014](2014-limits-of-leases-and-submits.md): Limits of leases and submits
- [2015](2015-an-outage-reorders-the-waiters.md): An outage reorders the waiters for a lease
- [2016](2016-dead-waiters-kept-a-name.md): Dead waiters kept a name (H31)
- [2017](2017-a-reader-whose-only-node-was-stolen.md): A reader whose only node was stolen (S1, H10)
- [2018](2018-waits-that-never-ended.md): Two waits that never ended (O25)
- [2019](2019-what-callers-must-trust.md): What callers must trust
- [2020](2020-renewals-that-seemed-to-fail.md): Renewals that seemed to fail (O23)
- [2021](2021-two-false-alerts.md): Two false alerts (O24)
- [2022](2022-a-stall-in-a-snapshot.md): A stall in a snapshot had no end (H9)
- [2023](2023-narrowed-rights-stayed.md): A narrowed name kept its rights (S10)
- [2024](2024-large-commands-on-a-thin-uplink.md): Large commands on a thin uplink
- [2100](2100-open-bugs-without-a-test.md): Which open delays have a marked test
- [2150](2150-a-fifth-reading-of-the-changed-tests.md): A fifth reading of the changed tests
- [2200](2200-a-report-is-no-licence-to-delete.md): A report is no licence to delete
- [2201](2201-a-writer-overrules-a-fast-clock.md): A writer overrules a fast clock
- [2202](2202-an-archive-records-its-retention.md): An archive records its retention
- [2203](2203-replaced-snapshots-wait-for-archives.md): Replaced snapshots wait for archives
- [2204](2204-what-a-revoked-core-may-sign.md): What a revoked core may sign
- [2205](2205-a-clone-of-an-archives-volume.md): A clone of an archive's volume
- [2206](2206-verify-took-undone-commands-for-live-ones.md): `verify --cores` took undone commands for live ones
- [2207](2207-a-writer-learns-the-cores.md): A writer learns the cores
- [2208](2208-what-a-test-of-these-fixes-found.md): What a test of the archive's fixes found
- [2250](2250-nothing-goes-on-a-failed-read.md): Nothing goes on a failed read
- [2251](2251-a-history-that-runs-nowhere.md): A history that runs nowhere (H25)
- [2252](2252-a-restore-signed-unasked.md): A restore signed unasked (L1)
- [2253](2253-an-empty-start-cost-the-mark.md): An empty start cost the mark (H26)
- [2254](2254-a-last-disk-and-its-last-second.md): A last disk and its last second (L2)
- [2255](2255-a-retention-waits-for-subscriptions.md): A retention waits for subscriptions (L8)
- [2256](2256-resends-and-the-retained-size.md): Resends and the retained size
- [2257](2257-the-reserve-after-a-burst.md): The reserve after a burst (O26)
- [2258](2258-a-full-disk.md): A full disk (H6)
- [2259](2259-sound-sources-were-called-damaged.md): Sound sources were called damaged
- [2260](2260-no-reader-gets-a-leftover.md): No reader gets a leftover (L4)
- [2261](2261-a-removal-took-blocks-that-were-out-of-reach.md): A removal took blocks that were out of reach
- [2262](2262-found-passed-on-empty-cores.md): `found` passed on empty cores
- [2263](2263-a-restore-undid-a-snapshot-but-not-its-trim.md): A restore undid a snapshot but not its trim
- [2264](2264-a-backup-of-a-removed-core.md): A backup of a removed core
- [2265](2265-a-status-waited-for-a-read.md): A status waited for a read
- [2266](2266-a-trim-freed-no-fills.md): A trim freed no fills
- [2300](2300-a-trail-proves-nothing-before-its-first-step.md): A trail proves nothing before its first step
- [2301](2301-a-core-that-commits-wait-for-skips-its-backlog.md): A core that commits wait for skips its backlog (H21)
- [2302](2302-witnesses-that-fail-together.md): Witnesses that fail together (H22, H4)
- [2303](2303-a-publication-waits-for-a-core-that-gains.md): A publication waits for a core that gains (H11)
- [2304](2304-more-checks-put-back.md): More checks put back (C3 to C6, C8, C10, C14, C17, C32, C34)
- [2305](2305-a-region-returns-over-short-queues.md): A region returns over short queues (D11, D7)
- [2306](2306-the-skip-is-undone.md): The skip loses commands, and is undone
- [2307](2307-a-slow-clock-stretched-a-stall.md): A slow clock stretched a simulated stall
- [2350](2350-a-place-belongs-to-keys-and-credentials.md): A worker's place belongs to its keys and credentials
- [2351](2351-a-guest-that-no-node-counts.md): A guest that no node counts
- [2352](2352-names-at-cores.md): Names at cores, after a restore and after a removal
- [2353](2353-a-page-that-is-asked-for-again.md): A page that is asked for again
- [2354](2354-a-renewal-forgot-rights.md): A renewal forgot the rights of a file that was taken out
- [2355](2355-status-believed-a-revoked-machine.md): Status believed a revoked machine
- [2356](2356-an-unused-spare-spoiled-renewals.md): An unused spare spoiled its core's renewals
- [2357](2357-a-copy-is-renewed-with-its-original.md): A copy is renewed with its original (S10)
- [2358](2358-a-verdict-needs-the-cores-word.md): A verdict needs the cores' word (S3, S4, S1)
- [2359](2359-what-stays-in-the-clear.md): What stays in the clear (S8, S11)
- [2360](2360-credentials-that-outlived-their-purpose.md): Three commands that left the wrong credentials in force
- [2400](2400-bulk-goes-in-slices.md): A snapshot or old log still made a depot's live reader late (D20)
- [2401](2401-a-withdrawn-snapshot-at-a-node-that-is-cut-off.md): A node that was cut off offered a withdrawn snapshot (W13)
- [2402](2402-errands.md): A depot that only neighbors fed could not catch up
- [2403](2403-a-greedy-neighbor-and-a-forger.md): A greedy neighbor, and a forger of parcels (S6, S9)
- [2404](2404-receipts-of-a-busy-host.md): A busy receiver got nearly all pieces on one connection (D12)
- [2405](2405-a-relay-that-told-only-its-children.md): A relay in trouble told nobody but its children (part of S7)
- [2406](2406-places-at-a-full-node.md): A large fleet behind NAT was late (D10)
- [2407](2407-late-deliveries-that-stay-open.md): Late deliveries that stay open
- [2500](2500-format-6.md): Format 6, and how a new cluster gets there
- [2501](2501-an-ended-attempt-stays-ended.md): An attempt that has ended stays ended (W11, W32, O11)
- [2502](2502-promises-that-had-left-the-manual.md): Promises that had left the manual
- [2503](2503-a-failed-read-loses-no-snapshot.md): A passing read error let a removal take a snapshot's last copy
- [2504](2504-an-undo-keeps-its-epoch.md): The documented answer to an `EpochError` let a reader mix two histories
- [2505](2505-a-search-ends-with-its-history.md): A reader that started during a restore was never told of it
- [2506](2506-the-epoch-after-a-read-index.md): After a rollback, a state with undone commands passed for current
- [2507](2507-the-node-example-on-a-thin-line.md): The Node.js example could not read a backlog over 2 Mbit/s
- [2508](2508-uploads-on-a-thin-line.md): The Go client started its uploads over on a thin line
- [2509](2509-a-client-behind-a-load-balancer.md): A client behind a load balancer was slow to leave a core that was cut off (D17)
- [2510](2510-a-replica-of-leases-and-its-backlog.md): A replica with keys of leases dropped the commands that it had saved
- [2511](2511-the-python-examples-has.md): The Python example denied a committed command
- [2512](2512-the-python-examples-idle-epoch.md): A Python reader without keys was never current after a restore
- [2513](2513-finalize-believed-a-stray-core.md): `finalize` believed a core that was formatted by mistake
- [2600](2600-a-restore-that-knew-no-address-signed.md): A restore that knew no address signed (L1)
- [2601](2601-the-authority-recalls-undone-restores.md): The authority recalls undone restores (W34, W4)
- [2602](2602-a-snapshot-that-was-not-read-passed-for-good.md): A snapshot that was not read passed for good
- [2603](2603-a-restore-dropped-the-renewals.md): A restore that signed by itself dropped the renewals
- [2604](2604-a-restore-moved-the-trim-point.md): A restore from an archive moved the trim point unasked
- [2605](2605-faults-of-histories-that-stay.md): Faults of histories and upgrades that stay
- [2606](2606-what-a-test-of-the-restore-fixes-found.md): What a test of the fixes of restores found
- [2650](2650-looks-must-be-of-one-time.md): Looks at two archives must be of one time
- [2651](2651-a-store-knows-its-writers.md): A store knows its writers
- [2652](2652-looks-before-finalize.md): Looks at an archive before finalize
- [2653](2653-no-later-step-undoes-a-revocation.md): No later step undoes a revocation
- [2654](2654-a-removed-core-got-valid-files.md): A removed core got valid files
- [2655](2655-a-learner-voted-before-its-disk-was-measured.md): A learner voted before its disk was measured
- [2656](2656-renewals-beside-the-last-release.md): Renewals beside v0.4.0
- [2657](2657-a-narrowing-that-was-cut-short.md): A narrowing that was cut short revoked nothing
- [2658](2658-snapshots-that-waited-for-an-archive-were-lost.md): Snapshots that waited for an archive were lost
- [2659](2659-quick-refills-lost-the-renewals.md): Quick refills lost the renewals
- [2660](2660-keep-latest-revoked-the-running-core.md): `revoke --keep-latest` revoked the running core
- [2661](2661-an-added-core-could-not-be-added-again.md): An added core could not be added again
- [2662](2662-a-half-copied-archive-was-begun-anew.md): A half-copied archive was begun anew
- [2700](2700-a-removal-beside-a-core-set-aside.md): A removal beside a core that is set aside
- [2701](2701-a-core-that-commits-wait-for.md): A core that commits wait for (H21)
- [2702](2702-a-retry-that-is-expired.md): A retry that is expired (O1)
- [2703](2703-thin-links-and-blind-spots.md): Thin links and blind spots (D7, D11, F8, C29, C34)
- [2750](2750-a-read-index-names-the-newest-branch.md): A current read by v0.4.0's rule passed undone commands
- [2751](2751-an-undo-that-is-answered-with-from.md): A Go program that answered an `EpochError` with `From` could mix two histories
- [2752](2752-a-receivers-first-tick.md): A receiver that had just started gave an old verdict
- [2753](2753-workers-that-were-not-saved.md): Workers that a data folder did not recall
- [2754](2754-no-deposit-is-whole.md): A receiver vouched for names that it had not heard of
- [2755](2755-a-standby-adopts-a-stray.md): A standby adopts a worker that never reached its first address
- [2756](2756-a-standby-tells-its-guests-keys.md): A worker that told no keys filled any post
- [2757](2757-paused-workers-that-await-forgot.md): Paused workers that `await` forgot
- [2758](2758-a-retirement-took-later-workers.md): A retirement took workers that began after it
- [2759](2759-two-attempts-that-failed.md): Two attempts that failed
- [2800](2800-a-crowd-stayed-at-the-cores.md): A crowd took five copies of a snapshot from the cores
- [2801](2801-bulk-has-its-own-window.md): On a thin and long line, bulk made the live stream late (the rest of D20)
- [2802](2802-busy-hosts-hid-the-zones.md): Busy hosts took close regions for one zone (D5, D8)
- [2803](2803-a-core-fed-more-than-it-carried.md): A core fed more lanes than it carried (D4, D5)
- [2804](2804-a-laggard-under-a-weak-parent.md): A laggard stayed under a parent that could just keep pace
- [2805](2805-acks-behind-a-jammed-uplink.md): A child's jammed uplink stopped its own stream (part of D15)
- [2806](2806-late-deliveries-still-open.md): Late deliveries that are still open
- [2850](2850-a-waiter-gets-notice.md): A waiter gets notice before it loses its place
- [2851](2851-a-late-release-ends-the-attempt.md): A late release ends the attempt (W11)
- [2852](2852-one-judge-of-what-subscriptions-need.md): One judge of what subscriptions need
- [2853](2853-starts-used-up-a-full-disk.md): Starts used up a full disk
- [2854](2854-stale-snapshots-at-a-node-in-touch.md): A node that seemed in touch had a stale list of snapshots (W13)
- [2855](2855-a-lock-outlived-its-owner.md): A lock outlived its owner
- [2856](2856-two-rare-failures.md): Two rare failures, found and not fixed
- [2900](2900-a-half-copied-archive-of-two-epochs.md): A half-copied archive of two epochs was begun anew
- [2901](2901-one-old-archive-ended-all-looks.md): One archive of v0.4.0 ended the looks at all
- [2902](2902-a-single-run-beside-a-hung-store.md): A single run waited for another archive's store
- [2903](2903-a-move-among-eight-archives.md): With eight archives, new credentials could not register
- [2904](2904-verify-failed-after-a-revocation.md): `verify` failed for a minute after a revocation
- [2905](2905-what-looks-and-marks-cannot-do.md): What looks and marks cannot do
- [2906](2906-an-emptied-store-could-not-begin-anew.md): No new archive could begin where one was deleted
- [2907](2907-a-sleeping-store-stopped-the-retention.md): A store that had to wake up stopped the retention
- [2908](2908-trim-waited-for-a-hung-store.md): `trim` waited for a hung store, and then answered with old looks
- [2909](2909-a-copy-without-its-first-epochs.md): `verify` passes a copy that lacks all of its first epochs
- [2910](2910-trim-went-past-a-lack-that-it-had-found.md): `trim` went past a lack that it had found
- [2911](2911-a-late-mark-of-a-new-archive.md): An archive with blocks kept the mark of a new one
- [2912](2912-a-single-run-ended-its-own-look.md): A single run ended its own look at a slow store
- [2920](2920-votes-ran-ahead-of-blocks-on-a-low-disk.md): Votes ran ahead of blocks on a low disk
- [2921](2921-history-was-held-back-on-every-line.md): History was held back on every line
- [2940](2940-a-join-before-the-first-snapshot.md): A join before the first snapshot
- [2941](2941-a-cluster-that-ended-before-its-test.md): A cluster that ended before its test
- [2942](2942-an-audit-without-processors.md): An audit without processors
- [2943](2943-marks-that-moved.md): Marks that moved
- [2960](2960-an-alias-for-a-read-index.md): An alias for a read index: built, broken and undone
- [2961](2961-ready-beside-a-minority.md): A restarted receiver was ready beside a minority
- [2962](2962-a-short-wait-jumped-the-line.md): A short wait took a name before a live waiter
- [2963](2963-a-late-release-of-a-lease-of-format-5.md): A late release did not end the attempt of a lease of format 5
- [2964](2964-wrong-answers-to-readers-that-stay.md): Wrong answers to readers that stay open
- [2965](2965-a-waiter-got-a-share-of-its-turn.md): A waiter behind a dead one got only a share of its turn
- [2966](2966-a-short-wait-cut-a-turn.md): A short wait took a name within a waiter's turn
- [2980](2980-a-format-that-a-restore-outranks.md): A format that a restore outranks
- [2981](2981-keep-latest-and-a-file-that-was-taken-out.md): `revoke --keep-latest` revoked a core whose file was taken out
- [2982](2982-renew-took-silence-for-an-upgrade.md): `renew` took silence for an upgrade
- [2983](2983-a-spare-after-an-interrupted-removal.md): A spare after an interrupted removal
- [2984](2984-the-audit-signed-its-own-restores.md): The audit signed its own restores
- [2985](2985-restores-by-two-releases.md): Restores by two releases
- [2986](2986-found-condemned-a-healthy-cluster.md): `found` condemned a healthy new cluster
- [2987](2987-the-check-never-passed-beside-json-workers.md): `finalize --check` never passed beside workers without an `instance`
- [2988](2988-keep-latest-trusted-another-spares-note.md): `revoke --keep-latest` trusted the note of another spare
- [3000](3000-a-race-in-a-parcel.md): A data race in a parcel
- [3001](3001-a-test-that-left-its-scene-to-chance.md): A test that left its scene to chance
- [3002](3002-what-a-name-needs.md): More ways past a named worker (L8)
- [3003](3003-a-command-of-two-bytes-on-a-disk.md): Tests looked for two bytes on a disk
- [3004](3004-retries-kept-a-free-name-from-each-other.md): Retries kept a free name from each other
- [3005](3005-the-labs-checker-counted-its-workers-twice.md): The lab's checker counted its workers twice
- [3020](3020-frozen-ticks-of-a-stuck-core.md): A receiver that heard only a stuck core stalled its new readers
- [3021](3021-the-way-back-hid-the-restore.md): After the way back from `finalize`, a running reader never heard of the restore
- [3040](3040-the-check-missed-old-programs.md): `finalize --check` missed an old writer and an old worker
- [3041](3041-found-blamed-the-backup.md): `found` blamed the backup for what two releases had done
- [3060](3060-a-rerun-trim-goes-by-an-old-look.md): A `trim` that is run again at once can delete what an archive's store has lost
- [3061](3061-a-refused-first-writer-leaves-the-mark.md): After two first writers at once, half a copy can pass for a new archive
- [3062](3062-one-bad-request-fails-a-waiting-trim.md): One slow or failed request can fail a `trim` that waits for another archive
- [3063](3063-three-archives-stop-the-retention.md): With three archives, single runs can stop moving the retention
- [3100](3100-a-rerun-trim-gets-its-own-question.md): A `trim` that was run again went by the last run's looks
- [3101](3101-a-copy-without-an-id-is-not-new.md): A late mark let a copy without an id pass for a new archive
- [3102](3102-two-guards-of-trim-had-no-test.md): Two guards of `trim` had no test
- [3103](3103-a-prompt-repeat-loses-its-place.md): A waiter that repeats promptly behind a dead one loses its place
- [3120](3120-a-last-request-passed-earlier-waiters.md): A fix of the lease order after an outage that was not taken
- [3121](3121-calls-that-end-before-their-waits.md): Calls that end before their waits keep a free name from each other
- [3160](3160-found-passed-beside-a-doomed-format.md): `found` passed beside a format that was outranked
- [3161](3161-the-check-doubts-workers-beside-one-in-go.md): `finalize --check` doubts workers without an `instance` beside one in Go
- [3162](3162-three-faults-of-backup-export-and-restore.md): Three faults of `backup`, `export` and `restore` that stay
- [3163](3163-an-old-disk-without-its-last-segment.md): A disk of v0.4.0 without its last segment passes for whole
- [3164](3164-a-checkpoint-past-the-end.md): A checkpoint past the log's end puts that end in doubt
- [3165](3165-accepts-in-a-stopped-cores-backup.md): A stopped core's accepts do not prove that its backup is current
- [3180](3180-ci-on-a-full-disk.md): CI on a full disk
- [3181](3181-the-python-dispatcher-stored-its-intent.md): The Python dispatcher took its intent for a receipt
- [3182](3182-what-a-test-of-trim-and-found-left.md): What a test of the fixes to `trim` and `found` left open

## Since v0.5.0

- [4000](4000-older-data-reaches-format-6-first.md): Older data reaches format 6 before it serves
- [4001](4001-no-unsigned-answer-is-believed.md): No unsigned answer is believed
- [4002](4002-frozen-data-and-the-roll.md): Frozen data of formats 5 and 6, and the roll from v0.5.0
- [4050](4050-only-the-writer-deletes.md): Only an archive's own writer lets the cores delete
- [4051](4051-archives-until-finalize.md): Trims and the retention beside an archive, until format 7
- [4052](4052-copies-and-clones-of-an-archive.md): Copies and clones of an archive
- [4100](4100-workers-are-declared.md): Workers are declared
- [4101](4101-the-lag-of-a-worker-that-stays-away.md): The lag of a worker that stays away
- [4150](4150-only-found-begins-a-history.md): Only `found` begins a history
- [4151](4151-client-ids-and-restores-follow-the-epoch.md): Client ids and `Restores` follow the epoch
- [4200](4200-a-proof-carries-its-forks.md): A proof carries its forks, and "cannot tell" is an answer
- [4201](4201-a-thin-line-that-held-the-cores-too.md): A restarted receiver that was not ready for 30 s
- [4250](4250-a-free-name-goes-to-the-first-waiter.md): A free name goes to the first waiter
- [4251](4251-forgetting-an-attempt-refuses-it.md): Forgetting an attempt refuses it
- [4252](4252-a-lease-service-publishes-by-bytes.md): A lease service publishes by bytes too
- [4300](4300-a-late-core-votes-past-its-gap.md): A late core votes past its gap
- [4301](4301-why-a-busy-core-catches-up-slowly.md): Why a busy core catches up slowly
- [4350](4350-a-hub-that-cannot-collapse.md): A hub that cannot collapse
- [4351](4351-who-can-be-dialed.md): Passing on only the addresses that were reached
- [4400](4400-the-end-of-a-stopped-log.md): What a stopped core's log proves about its end
- [4401](4401-what-a-lab-report-may-claim.md): A lab report claims only what its run tried
- [4402](4402-a-core-that-cannot-vote-is-away.md): A core that cannot vote is away, even if it talks
- [4403](4403-a-disk-that-is-declared-lost.md): One command ends a blackout with a dead core
- [4404](4404-cores-that-come-back-measured.md): Cores that come back, measured beside v0.5.0
- [4405](4405-storm-and-hubs-beside-v0.5.0.md): Storm and hubs, measured beside v0.5.0
- [4500](4500-a-test-of-the-leases-of-format-7.md): A test of the leases of format 7
- [4520](4520-a-test-of-backups-and-of-the-roll.md): A test of backups and of the roll from v0.5.0
- [4540](4540-an-independent-test-of-declared-workers.md): An independent test of declared workers
- [4560](4560-three-places-dropped-a-positions-evidence.md): Three places dropped a position's evidence
- [4561](4561-an-old-tick-tells-nobody-to-undo.md): An old tick tells nobody to undo
- [4580](4580-a-test-of-votes-past-a-gap.md): A test of votes past a gap, and of lost disks
- [4600](4600-an-independent-test-of-the-registered-archive.md): An independent test of the registered archive
- [4620](4620-what-a-test-of-found-showed.md): What a test of `found` showed
- [4640](4640-hubs-only-where-there-are-firewalls.md): Hubs only where there are firewalls
- [4660](4660-a-stray-is-declared-at-its-standby.md): A stray is declared at its standby
- [4661](4661-the-keys-of-a-worker-without-an-id.md): The keys of a worker without an id
