# Format 6, and how a new cluster gets there

**Problem.** Several open bugs need a change of replicated state: a release that ends its attempt (2501), and new facts.
Nodes of v0.4.0 must run beside new ones until `finalize`, so these need a format. But every log starts in format 5, so a
new cluster would have had the bugs until somebody finalized it. And nothing showed that an upgrade from the real v0.4.0
rolls: the tests rolled from the code as it is to a trial build.

**Options for a new cluster.**

- Leave it in format 5. The default would be the unsafe one.
- Put the format into the charter, and start the sequencer from that. A core that refills replays block 1 with an empty
  table, and so do `export`, `verify` and a restore. Each would need the charter first.
- Have `format` write the folder's version as 6, and have a core whose log has no command finalize that version, by the
  motion that an operator would use. Its intake waits meanwhile. Chosen: nothing that reads a log changes.

My first condition was "the log has no block". A core's retention can get into block 1 before the motion, and a crash
just then would have left the cluster in format 5 for good.

**Cost.** Two empty blocks and one checkpoint before a new cluster's first command. A program of v0.4.0 that reads cannot
join a newly formatted cluster, and says so. Agreement's simulator runs no core, so it does not take this step by itself.

**Tests.** Each test of `internal/rigs/rolling` now runs twice: from v0.4.0, built from its commit, and to the trial build.
The first skips in a copy without the history. The second wants a new cluster to be in format 6.
