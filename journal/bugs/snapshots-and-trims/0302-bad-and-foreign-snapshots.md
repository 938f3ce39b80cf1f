# Bad and foreign snapshots, and replicas that skipped (K4, K12, K18)

Independent reviewers of v0.2.0 found these, and journals 123 and 124 fixed them before this round. Their scripts give no application's name, so they passed by missing the
snapshot altogether. Each was run again with a name.

| bug | with a name | test |
| --- | --- | --- |
| K4: an empty snapshot stopped every new replica | The replica warns, and starts from the log | `TestAReplicaFallsBackFromABrokenSnapshot` |
| K12: another application's snapshot was loaded, and a lock granted twice | It is published to its own line, and the lock stays held | `TestAReplicaLoadsOnlyItsOwnApplicationsSnapshot` |
| K18: a replica with a position skipped commands that the log had | It applies each | `TestAReplicaWithAPositionSkipsNoCommandThatTheLogHas` |

The price of K12 is that a replica without `Application` no longer publishes or loads. Any default name would bring the bug back.
