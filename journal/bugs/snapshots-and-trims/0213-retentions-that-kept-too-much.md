# Retentions that kept too much (K136)

**Found by** independent testers of disks, of the operator's tools, and of other systems' failures.

| how it showed | cause | fix |
| --- | --- | --- |
| The runbook's refill with `retain-age` filled the disk again | Age was that of the files, which a refill makes anew | It is the earlier of that and the last block's time |
| The same, once retention had to be released by the cores | A core that is being refilled cannot propose the release, so no retention worked on it | A peer proposes it, and answers how far the lines allow |
| A quiet stream outlived the age by days | Only whole segments go, and one ended only when full | It also ends after an eighth of the age, or 10 s |
| With 1,500 busy clients, 100 MB held 3.1 GB | Space is freed up to a checkpoint, and those were up to 2 GiB apart | While the log is being given up, they come eight times as often |

**What stays.** The last case still holds 1.8 GB, since every segment opens with the client table. The cure is to keep checkpoints in files of their own. That changes what a start, a trim and a backup rest on, and was too much for the time left. It is a known issue, with `TestLargeClientTableStaysWithinTheRetention`.

**Tried, and taken back.** Beginning a segment at each large checkpoint, so that the table is written once for each, made that test pass with 649 MB. A real core still held 1.9 and 2.3 GB in two runs on a busy machine.
A checkpoint was one to two segments of 300 to 370 MB old by the time that it was encoded, and all from there on must stay. So the test is kinder than the real case, and a fix must be tried on both.

**Cost.** More checkpoints on a core with a retention, and on its peers, at most one for each release.

**Tests.** `TestAgeIsThatOfTheCommands`, `TestRetentionWorksOnACoreThatHasNotCaughtUp` and `TestRetentionFreesTheDiskWithoutWaitingForMuchStream`.
