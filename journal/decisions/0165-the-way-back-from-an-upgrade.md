# The way back from an upgrade

## The problem

v0.2.0 refuses a folder that v0.3.0 has opened. The only way back was a backup, which lost every command after it, also those from before the upgrade.

## Options

| option | verdict |
| --- | --- |
| Write the log back in format 2 | Not built. It is code for an old program alone, and old replicas would judge the new lease requests by the old rules with no word to their readers |
| A full backup after the stop | The outage grows with the log, and a restore keeps only finished blocks, so it can lack the last acknowledged commands |
| **Hard links to the stopped folder** | They take no time. A core never writes to a file of an earlier run, which the test checks by comparing their bytes |
| Put the links back, whatever has happened | Right only if nothing was committed. v0.2.0 can tell readers to undo too little after copies are put back |
| **Else restore from them, and submit the later commands again** | The bytes and indexes are kept, and the new epoch tells every reader. It needed `submit --json`, since lines of text cannot carry every command |

## Checks

`go test ./deploy -run Upgrade -earlier PROGRAM` passed with a build of f31d17d, on seven cores. It stops them under load, goes back once by each
way, and compares every acknowledged command, among them an empty one and one of 1 MiB. Without the flag this version plays both parts.

I expected every reader to be told to undo from the kept folder's end. One that had read past a blackout of v0.3.0 is told to undo from 1, since v0.2.0 never saw
its epoch. That is safe, and the guide says it.

At first the later commands came only from `tail`. But an upgrade that has failed may serve nobody, so `export` reads them from a stopped folder.
It prints finished blocks only. After a crash of all cores, the commands of the last 2 s may be in accepts alone, and telling which of those were decided takes a majority.
