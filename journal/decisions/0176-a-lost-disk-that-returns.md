# A lost disk that returns

## Problem

A blackout [renames](0125-a-position-proves-its-history.md) commands whose deciding vote was on a lost disk. Nothing had shown what happens if that disk is put in again.
A test now builds the case: the core recovered, voted, and gave a command another epoch than the other cores, at once and also after a further blackout. A message that outlives
its sender's reboot could bring a running core to the same state.

| option | verdict |
| --- | --- |
| Refuse late decisions, by the sender's run | It does nothing for the disk |
| Rewrite the blocks under the new branch | A log cannot take a block back, and the disk may as well be of a history with other commands |
| Empty the folder and refill | It would delete what may be the only copy of a lost history |
| Each status names its last block's branch. A core whose blocks that branch replaces stops, and says to empty its folder | Chosen. It covers both ways into the state |

A status grows by one byte before the first blackout, by about 20 after it, and by about 11 for each of up to seven more. A core that is behind may still fetch an old block from
the returned disk before either hears of the branch. Both then stop.

## Other loose ends

| seen | cause |
| --- | --- |
| Agreement seed 11895 broke "agreed time" | It fails up to the commit before 95ccdef, "Date the clock readings of cores that are deaf to the leader too", and passes from there. 10,000 fresh seeds passed |
| Seed 401102, after the list of cores moved into the log, committed nothing for 20 s | Two cores had asked for a slot 29 and 46 times in about two seconds, under a forced setting. The next wait was then 256 times the first. A wait is now at most twice the time before it, and the next 10,000 seeds passed |
| A replaced core answered "this core is starting" after its status showed a trim | The status changed a review before the readers' answer did. 5bf4b13 puts both into one turn. 180 runs on a busy machine passed |
| The script for cold copies twice got an empty first `Read`, and once hung | Not reproduced. It takes a page that is empty after two seconds for the end, and on one shared processor the first `Read` took up to 1.3 s. That is the likely cause of the first. The hang is unexplained |
