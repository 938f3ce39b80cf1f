# An archive's writer stays with the leader

[1131](../measurements/1131-what-a-follower-costs.md) pointed at the leader for what a writer adds to the commit p99, where 5% is the aim. So a following writer was made to move to the next listed core when its own leads: the commit "Have a following archive's writer leave the leader".

Seven cores, 40,000 dispatch commands a second, logs in memory, 32 processors, and the leader listed first. The two builds ran in turn. The commit p99 in ms, of 5 s without a writer, 9 s with one, and 5 s without:

| run | reads the leader | time that the host withheld, s | leaves it | withheld |
| --- | --- | --- | --- | --- |
| 1 | 7.6, **145**, 222 | 230 | 161, **9.0**, 8.8 | 220 |
| 2 | 8.8, **9.3**, 9.2 | 60 | 10.7, **8.9**, 7.3 | 55 |
| 3 | 9.2, **9.2**, 17.4 | 45 | 6.1, **6.7**, 6.7 | 1 |

Only two of the six have controls that agree within a tenth. They show 3% more from the leader, and 5% more from another core. That is no gain, and too noisy to prove the aim either way.
The move has a sure cost: the operator lists the nearest core first, and the next may be across a long link, which would then carry a plain copy of the stream. So it was taken back.
