# A client id was handed out twice (K102)

**Found by** two independent testers, of access and of clients.

**How it showed.** After a format, or after cold copies were put back, a new client got the id of one that still ran. The old one was
acknowledged for the other's command, or told `ErrExpired`, and its own was never delivered.

**Cause.** Ids were a counter in the log. Only a restore made it jump.

**Fix.** The core that takes a request to register writes a floor into it, from the cores' median clock, on the scale of epochs' numbers. The id is
the next above both that floor and the last id. Stored requests have no floor, so they replay as before.

**Cost.** An id takes 7 bytes in each entry, where it took 1 to 3. Ids have 15 digits. If the clocks are set back as well, or a format follows a restore, whose ids
lead the clocks, two ids can meet by chance: about one in four million for each registration a second.

**A wrong guess.** A jump at each new branch looks simpler. But a leader may move proposals to a new branch after a blackout. Ids in them would
change, and acknowledged commands under the old ids would be dropped.

**Tests.** `TestNoClientIDIsHandedOutAgainByAnotherHistory`, `TestIDsPassTheirFloorsByBatchAndByBlock`.
