# A publisher and a hung disk (K131)

An independent tester of disks saw `publish` stay for ever with a core whose disk hung, while two sound cores could have taken the snapshot.

The check before the upload had since got a limit, so the tester's script passed. But a disk that hung after the check still held the publisher: the core
stopped reading, and its connection went on answering pings. The publisher cannot tell that from a thin line, and the core can. It now gives an upload up when its own disk has kept it
from reading on for 8 s, which is also how long it waits for a decision. A disk that needs that long for 4 MiB takes no snapshot from a client.

The same mistake was in the sweep, which removed files under the lock that status needs.

Tests: `TestAPublisherLeavesACoreWhoseDiskHangsMidway`, `TestARemovalThatHangsHoldsUpNoStatus`.
