# A gap judged on old word (K122)

An independent tester of replicas brought a depot back while the cores lacked a majority. One core told it of a trim, no tick told it of the snapshot that bridged
that, and after 2 s it ended with a `TrimmedError`.

A list of snapshots now comes with whether it is stale, and the 2 s count only while it is not. So a reader that takes snapshots waits at a gap for as long as
an outage lasts, also if there turns out to be none.

Test: `TestAReaderThatCannotHearOfSnapshotsWaitsAtATrim`.
