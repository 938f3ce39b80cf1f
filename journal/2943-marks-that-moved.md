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
