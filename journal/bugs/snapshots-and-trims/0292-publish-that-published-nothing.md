# A `Publish` that published nothing

An independent tester of applications published a replica's state, lost that snapshot by a restore or a withdrawal, and called `Publish` again. It returned nil and sent
nothing, so a script that publishes and then trims was left with neither state nor log.

The replica trusted its memory of the last snapshot for ever. `Publish` now always sends the state, which costs an upload where it used to do nothing.
`PublishEvery` still waits until the state has moved, as documented: it should not put back by itself what an operator has withdrawn.

Test: `TestPublishLeavesASnapshotWhateverBecameOfTheLast`.
