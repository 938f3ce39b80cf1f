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

## Since v0.2.0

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
