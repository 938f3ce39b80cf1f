# A large command on a thin uplink (K37)

The list of known bugs had this from journal 41, as read and not shown. With `TestLargeCommandsOverAThinUplink` set to 256 kbit/s, a command of 1 MiB was never committed: the client took
its own upload for a silent core, and began it again for ever.

The time that it allows doubles with each try, but stopped at 32 s. It now stops at 5 minutes, which is what readers allow for a block, and is twice what 56 kbit/s needs. A client that
has given up on large commands that often may stay as long with a dead core while it sends the next one. On a quick line nothing changes.

Test: `TestTheLargestCommandGetsThroughAModem`.
