# An epoch through JSON

An independent tester of applications restored a cluster twice. No snapshot could then be published, and a replaced core never got one. It came with this round's change by which an epoch recalls
its earlier restores: cores ask each other for snapshots in JSON, which dropped that part, and then found their epochs unequal. The request now carries the epoch as the log encodes it. No other JSON has a whole epoch.

Test: `TestCoresPassOnSnapshotsAfterAnyNumberOfRestores`.
