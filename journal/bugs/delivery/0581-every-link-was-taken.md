# Every link was taken

K65, found [when a simulated run was let go on](0426-large-commands-and-nat.md). **The hang is mended. Such a fleet is still late.**

Of 1,000 receivers, 90% could not be dialed, and the busiest relays were killed. Three got nothing more. Each had found one relay, but too late: that keeps most lanes for 2 s, so only a core had the next piece.
All seven cores had their 128 links, to children with nowhere else to go, and refused one more for ever.

A node now takes 16 links more, and closes each of those once it is past its probation and its other end is not catching up. Those in need so take turns, and each turn brings one to the head, where any relay can feed it.
It costs a full node 16 connections, and the handshakes of those who come back.

In that case the worst wait is now 4.6 s and 341 deliveries are late, where it was 7.4 s and 2,387 beside those who were stuck.

Left: books fill with addresses that nobody can dial, so the surviving relays, which had room, are found late. And a receiver in need calls the same nearest core again, since a refusal after the greeting counts as no failure.

Tests: `TestReceiversThatFindEveryLinkTakenStillGetTheStream`. `TestALargeFleetThatFewCanDialIsOnTime` no longer excuses a receiver that is stuck.
