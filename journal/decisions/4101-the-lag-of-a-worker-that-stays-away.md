# The lag of a worker that stays away

**Problem.** A depot rebooted, and its application stayed away for a minute. The list of who was late was empty, since a restarted receiver has no position for the worker, and took that for no lag.
Where the depot's silence was listed too, the two spells joined, and showed only the larger lag.

**Decision.** A declared worker that has run before, and has not come since its receiver's start, is late from that start. One that has never run is late from the first command after it came to be expected.
The spell's cause is `unattended`. Where such a spell or a silence follows one in which nothing was applied, the lags add up: 30 s of silence and 60 s of absence show as 90 s.

**Weighed.** To count only from the first new command misses the commands of the reboot itself, if the stream then idles. To save positions in the data folder costs a write for each report, and
fails without a folder. The chosen rule can list a worker that had nothing to apply, which the receiver cannot know.
