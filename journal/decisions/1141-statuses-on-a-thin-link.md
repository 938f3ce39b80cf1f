# Statuses on a thin link

**The problem.** Behind a link of 7 Mbit/s, [cores that returned did not catch up](../bugs/consensus/0424-cores-behind-a-thin-link.md) even after the load had ended. Their receivers were late by half a minute.

Counting each real core's bytes by kind showed why. Four cores in one place commit in 3 ms, and tell each far core of it. While a core recovers, each status also had a ledger, which no limit applied to.
Once the link had a queue, cores called each other deaf, and each neighbor passed all of that on as well. Statuses alone came to twice the link, and its queue to 2 s.

The simulator shows it too, once its statuses weigh as much beside the stream (`Thin.StatusBytes`).

## Steps

| each on top of the last | simulated catch-up, where 2.7 s is the least | real: level after the load's end | real: the latest delivery |
| --- | --- | --- | --- |
| Before | Over 7 s | 39, 33 s | 32, 25 s |
| Statuses take 1/32 of the stream on a priced link that commits do not need | Over 7 s | | |
| Also to and from a late core | 2.8 s | 16, 14 s | 8, 10 s |
| Ledgers keep that pace | | 15 s | 11 s |
| No test of sites; the least first window after a long queue | | 8 s | 2.9 s |
| Also to a core that was never heard | 2.8 s | 8 s | 3.6 s |
| The first window back at 256 KiB | | 16, 16 s | 9.2, 9.0 s |

The real runs are cores-return.yaml at a tenth of its rates, on a full machine. The two rows before the last had a first window of 64 KiB, which slowed other returns.

**Wrong guesses.** A price seemed the natural sign, but only payloads make one, and the way back has none. And a queue stretches the round trips by which cores tell sites apart, so the limit went off just when it was needed.
Slowing the statuses to every silent core broke rings of one-way links, where a silent core is the only way on.

## Left

The cores still stay behind while the load lasts. The link carries 2.1 streams, and the region's receivers take one of their own, since a late core cannot feed them. Cores that were away for a time T need T/(streams - 2).
To end that, a late core would have to sign live blocks that it has not applied, or take blocks from receivers. Either needs a new argument for histories that a blackout has undone, and neither was built.

On 7 Mbit/s the link also stands for over a second when the cores start. The likely cause is their 120 handshakes. With so little to spare, the receivers make that up slowly.
