# The journal

An entry has the problem, the options with their numbers, and the wrong guesses. It is true of the commits that it names, and uses
their words and paths. [The manual](../README.md#documentation) describes today's product. Numbers rise with time.

- [decisions](decisions): why the design is as it is. The key ones are below.
- [bugs](bugs), by area: what broke, and how it was mended. Labels such as K100 or W20 are rows of bug lists of their day.
- [measurements](measurements): runs, profiles and independent checks. [The baseline](01-baseline.md) is the first.

| decision | entries | state |
|---|---|---|
| **Agreement** | | |
| Payloads go down a tree, and Paxos orders their ids | [10](decisions/0010-payloads-to-the-cores.md) | current; [90](decisions/0090-one-price-for-each-link.md) prices the links |
| A named successor takes over | [11](decisions/0011-takeover.md), [94](decisions/0094-the-heir-complains-first.md) | current |
| A core with an old or empty disk recovers before it votes | [12](decisions/0012-lost-disks.md) | current |
| A core that stays away is set aside | [160](decisions/0160-setting-a-core-aside.md), [4402](decisions/4402-a-core-that-cannot-vote-is-away.md) | current |
| A late core skips its backlog | [2301](decisions/2301-a-core-that-commits-wait-for-skips-its-backlog.md) | undone in [2306](decisions/2306-the-skip-is-undone.md), since it lost commands; superseded by [4300](decisions/4300-a-late-core-votes-past-its-gap.md) |
| A late core votes past its gap | [4300](decisions/4300-a-late-core-votes-past-its-gap.md), [5600](decisions/5600-the-backlog-after-a-vote-past-a-gap.md) | current |
| The cores' metadata is in the log | [120](decisions/0120-facts-in-the-log.md) | current |
| A clock for leases, and the read index | [127](decisions/0127-a-clock-for-leases.md), [1110](decisions/1110-the-read-index.md) | current |
| **Storage and histories** | | |
| A log of our own, with checkpoints and holes | [20](decisions/0020-the-log.md), [1010](decisions/1010-checkpoint-files-and-holes.md) | current |
| One trim point | [910](decisions/0910-one-trim-point.md) | current |
| The archive's objects | [1020](decisions/1020-the-archives-objects.md) | current |
| Anybody may look into an archive before a trim | [2200](decisions/2200-a-report-is-no-licence-to-delete.md) | superseded by [4050](decisions/4050-only-the-writer-deletes.md) |
| Only an archive's writer lets the cores delete | [4050](decisions/4050-only-the-writer-deletes.md), [5100](decisions/5100-an-archives-token.md) | current |
| After a restore, an operator says which store is the archive | [8201](decisions/8201-the-operator-says-which-store-is-the-archive-after-a-restore.md) | current |
| A position proves its history | [125](decisions/0125-a-position-proves-its-history.md) | current; [4200](decisions/4200-a-proof-carries-its-forks.md) adds its forks |
| Histories are signed, and only `found` begins one | [930](decisions/0930-signed-histories.md), [4150](decisions/4150-only-found-begins-a-history.md) | current |
| A change of format rolls | [1130](decisions/1130-rolling-formats.md), [4000](decisions/4000-older-data-reaches-format-6-first.md) | current |
| **Gossip** | | |
| Trees that form by rules | [50](decisions/0050-trees.md) | superseded by [100](decisions/0100-cursors-in-place-of-rules.md) |
| Cursors, windows and one price for a parent | [100](decisions/0100-cursors-in-place-of-rules.md), [101](decisions/0101-windows-and-no-scheduler.md), [102](decisions/0102-one-price.md) | current |
| The lazy path; zones and parents | [142](decisions/0142-lazy-path.md), [143](decisions/0143-zones-and-parents.md) | current |
| Hubs emerge from what nodes measure | [4350](decisions/4350-a-hub-that-cannot-collapse.md), [4640](decisions/4640-hubs-only-where-there-are-firewalls.md) | current |
| A wait for a processor is no thin line | [5300](decisions/5300-a-shortage-of-time-must-not-feed-itself.md) | current |
| Large commands are spaced before their commit | [5400](decisions/5400-spacing-large-commands.md) | current |
| Gossip rests while there are no commands | [7400](decisions/7400-gossip-rests-while-there-are-no-commands.md) | current |
| Hosts that stall pull, and hubs that stall give way | [7402](decisions/7402-hosts-that-stall-pull-and-hubs-that-stall-give-way.md) | current |
| Receivers carry tunnels to the cores | [5700](decisions/5700-tunnels-to-the-cores.md) | current |
| A receiver gathers its writes, and fits its threads to its load | [7500](decisions/7500-fewer-writes-and-fewer-threads.md) | current |
| A depot keeps what has arrived | [7200](decisions/7200-a-depot-keeps-what-has-arrived.md) | current; it changes [181](decisions/0181-a-spool-that-nothing-rests-on.md) |
| **Clients and workers** | | |
| The cores judge groups and conditions | [7100](decisions/7100-cores-judge-groups-and-conditions.md), [7101](decisions/7101-what-the-memory-of-keys-costs.md), [7150](decisions/7150-groups-on-the-way-to-the-sequencer.md), [7201](decisions/7201-readers-and-groups.md) | current |
| A receiver keeps the latest command of each key | [7250](decisions/7250-the-latest-command-of-a-key.md) | current |
| A receiver submits for its applications | [7300](decisions/7300-a-receiver-submits.md), [7301](decisions/7301-a-receiver-carries.md) | current |
| A client keeps few links | [5800](decisions/5800-links-follow-what-a-client-sends.md) | current |
| Named sessions | [920](decisions/0920-named-sessions.md) | current |
| `await` counts the workers that it sees | [1300](decisions/1300-await-counts-all.md) | superseded by [4100](decisions/4100-workers-are-declared.md) |
| Workers are declared | [4100](decisions/4100-workers-are-declared.md) | current |
| A free lease goes to the first waiter | [4250](decisions/4250-a-free-name-goes-to-the-first-waiter.md) | current |
| **Code and tests** | | |
| Layers that a test enforces | [5000](decisions/5000-the-layout.md) | current |
| The simulators, and real nodes in virtual time | [22](decisions/0022-simulator.md), [137](decisions/0137-a-simulator-that-predicts.md), [950](decisions/0950-tests-in-virtual-time.md) | current |
| The audit checks each verdict against the order, and with Porcupine | [7350](decisions/7350-auditing-conditions.md) | current |
