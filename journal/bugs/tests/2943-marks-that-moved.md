# Marks that moved

**Found by** a review of the tests, by a model. When gossip changed, three expected failures moved to other seeds, and two old seeds were no longer run.

| case | at 3ceb4332, worst wait in ms | at 4b615adf | asserted now |
| --- | --- | --- | --- |
| The herd, seed 44 | 2,099 | 920 | On time |
| The herd, seed 56 | 1,768 | 2,175 | Late, within 2,600 |
| The liars, seed 2039 | 3,762 | 886 | On time |
| The liars, seed 2184 | 709 | 2,585 | Late, within 7,000 |
| Large commands, draw 800928 | 2,511 | 2,617 | Late, within 3,938 |

The last mark had taken a bound of 4,200 ms in its move from draw 182. It has the old one again. Draw 182 is still run, on 31 seeds.

## Did liars come to cost more?

The known issue's longest wait had gone from 7 to 11 s, and nobody had run both commits alike. This is the case of
`TestLiarsBehindALongLinkMakeNobodyLate` on the seeds from 2001 to 3000.

| commit | late runs | longest wait |
| --- | --- | --- |
| 3ceb4332 | 44 | 8.7 s |
| 4b615adf | 29 | 6.5 s |

So nothing got worse, and the 7 s had been too low. The 11 s was written down for a build between the two. It did not recur, and stays as the longest known.
