# A crowd returns

K60, found in the lab. **Partly mended, and open.** All figures are simulated.

36 receivers sit behind a link of two streams, and some return after 20 s.

| return | worst wait at f31d17d | now | now, without spools |
| --- | --- | --- | --- |
| 6 | 4.4 s | 0.4 s | 0.4 s |
| 18 | 9.3 s | 1.2 s | 1.8 s |
| 30 | 3.8 s | **3.0 s** | **4.2 s** |

power-returns.yaml has no late delivery, and catches up in 15.7 s against its target of 11. scattered-laggards.yaml has none with 100 receivers; with its 993 it did not end in the six minutes that it was given.

In the late case `--why` puts all the lag on the link between the regions, 2.4 s after the return. The likely cause is that many laggards import history at once, and the live lanes queue behind them. No fix was tried.

Test: `TestMostOfARegionReturnsAndNobodyIsLate`, expected to fail.
