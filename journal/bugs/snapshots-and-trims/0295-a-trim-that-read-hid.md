# A trim that `Read` hid (K119)

An independent tester of replicas polled `Read` with a snapshot option at a trimmed index that no snapshot bridges, and got empty pages for ever.

A reader looks for a bridging snapshot for 2 s before it gives up, and the whole call had 2 s. `Read` now goes on until that search has its answer, so the error
takes a little over 2 s. If the node has no word of snapshots, or the first chunk has not come, the empty page says `stale`.

Test: `TestReadTellsOfATrimThatNoSnapshotBridges`.
