# The second independent check

This repeats [the first](0085-independent-check.md), after the gossip was rewritten and epochs, signing, time, leases, snapshots and the fleet's view
were added. Again the promises were listed from the interface and the docs, and the protocols' code was not read.

## What the check lacked

| promise | what tries it now |
| --- | --- |
| No receiver can have another deliver what the cores did not decide | `--liars`. The proxies open the TLS of a third of the receivers and rewrite what they send, by the frames in formats.md: pieces withheld, repeated, replaced by old ones, cut short or with a flipped bit; old or altered ticks, warrants and messages. The honest receivers still owe the 2 s |
| Faults cost only time, also on a thin link | `--thin-links` parts the nodes in two, with one line each way of half a stream to four. No delivery is owed meanwhile, and all are 5 s later |
| An acknowledgment is for the bytes that were sent | A writer sends other bytes under the names of committed commands of any age, to any core |
| The data of a release opens whole | `--earlier DIR --at-once`. 265f100 founds the cluster and takes at least 8,192 commands. The power is cut and this version starts, while the old `tidewater submit` and the JSON writers go on. All other faults follow, in the same record |
| The fleet's view misses a stopped depot | Receivers are killed until `status --fleet` calls them silent, and started until it does not |

A liar could also have been a receiver built from the gossip's own code, which would tell better lies. That takes reading the code, and its own tests do it.

## The promises, and the result

The last round ran on 830a91b. Two of its runs and the twelve failing cases of 265f100 ran on 82de666, which only splits two functions of the gossip.
**No run gave a wrong answer. The 2 s were missed in a fleet of 105 after blackouts, so the check is not clean.**

| promise | checked by | result |
| --- | --- | --- |
| A commit is never lost or moved; one order, with no gap, repeat or invention; a client's order; fencing | Every run | Held |
| A minority commits nothing | Splits, mute and deaf cores, blackouts | Held |
| No tuning changes a delivery | Four runs with random tuning | Held |
| Delivery within 2 s | Five timed runs | **Missed in one** |
| A submit ends in one of three ways; a retry is safe; an acknowledgment is for the bytes sent | Every run | Held |
| No reader mixes histories, after a restore, a format or copies put back; positions outlast blackouts | Every run on one machine; blackouts also in the fleet | Held |
| Three disks may be lost; a backup is whole; only what was trimmed is gone | The same | Held |
| One time, which follows no wrong clock; leases and locks are linearizable | Every run; wrong clocks on one machine | Held |
| A snapshot lasts, and is loaded as published, with its own epoch | Every run | Held |
| No relay has another deliver what was not decided | Five runs with liars, 5,569 frames tampered with | Held |
| Renewal, revocation and roles; the fleet's view misses a stopped depot | Every run on one machine | Held |
| The data of 265f100 opens whole, and its `submit` goes on | Four runs | Held |

Not checked here, and left to the tests that [guarantees.md](../../docs/guarantees.md) names: that a revoked core cannot sign, that a client id belongs to a name,
fairness and limits, lag and alerts, and snapshots over 2 MB. 265f100's data met only simulated power cuts.

## The runs

Each was run once. Commands are those before the restore, and the slowest delivery is of both records.

| where | seed | run | commands | slowest owed delivery |
| --- | --- | --- | --- | --- |
| 13 machines | 3 | The `tidewater` program, `--rate 1500 --timed` | 650,447 | **10,755 ms** |
| 13 machines | 2 | `--rate 500`, random tuning for 150 s and then `--timed` | 308,300 | 1,145 ms |
| 6 cores | 33 | `--for 150s --hold 3s --receivers 18 --rate 500 --timed` | 295,674 | 1,635 ms |
| 6 cores | 23 | `--for 100s --hold 3s --receivers 18 --rate 500 --timed --liars` | 176,348 | 1,954 ms |
| 4 cores | 17 | From 265f100, `--receivers 6` | 184,174 | 887 ms |
| 4 cores | 22 | From 265f100, `--cores 5 --receivers 6 --liars` | 274,494 | 193 ms |
| 4 cores | 41 | From 265f100, `--retain-age 30s` | 230,045 | 381 ms |
| 4 cores | 14 | `--cores 3 --retain-age 20s` | 136,524 | 333 ms |
| 4 cores | 13 | `--heavy` | 110,662 | 1,591 ms |
| 4 cores | 42 | `--crowd` | 152,320 | 373 ms |
| 4 cores | 43 | `--cores 3 --thin-links` | 209,842 | |
| 4 cores | 25 | `--cores 3 --receivers 9 --liars --random-tuning` | 172,460 | |
| 4 cores | 21 | `--receivers 15 --liars --thin-links` | 158,932 | 891 ms |
| 4 cores | 44 | `--receivers 15 --random-tuning --thin-links` | 124,144 | |
| 32 busy threads, 82de666 | 61 | `--for 120s --hold 3s --receivers 15 --rate 1000 --timed --liars` | 279,671 | 1,356 ms |
| 32 busy threads, 82de666 | 62 | From 265f100, `--receivers 9 --random-tuning --thin-links` | 120,026 | |

The 13 machines were virtual, with a tunnelled network, in three regions 30, 40 and 70 ms apart. Seven of 2 cores held a core each, five of 4 cores held 21 receivers
each, and one recorded. In 185 s they had real power cuts of a core, of 21 receivers, of the east, and twice of all cores, the second time with two old disks and an empty one. The west was
also cut off, and then put behind links of 50 Mbit/s, and 21 receivers were paused. Marks were removed by hand to stand for a reboot. `verify` passed on all 14 folders.

**What failed.** 110,616 of 55.4 million owed deliveries were late. After each blackout, one receiver's reader got nothing for 8.5 s and for 10.8 s. That began 5 and 7 s
after the cores voted again, and the second time five more were late for a second or two. Three other readers were late once each, by 2.1 to 2.3 s. The recorder stalled for at most 173 ms,
and the two receivers logged nothing. The cause is not known, nor whether it is in the receiver or in the `Subscriber` that read from it.

All twelve failing cases of 265f100 pass. The lab also ran on 830a91b, with these p99s from submit to delivery:

| scenario | cores | p99, ms | the 2 s |
| --- | --- | --- | --- |
| thin-links, snapshots | 6 | 395, 158 | Held |
| satellite | 4 | 754, 696, 729 | Held |
| large-commands | 4 | 872, 848, 852 | Held |
| known-late/barely-down | 4 | 350, 537, 590 | Held |
| known-late/cores-return | 4 | 274, 3,424, 15,204 | **Missed in two** |

## What the first round found

It had 16 runs on one machine and three on 13, while the gossip was still being tuned. Seven held.

| fault | seen | fixed |
| --- | --- | --- |
| A core that restarted with a damaged log, after a blackout, served a snapshot under the epoch before. The depot then got an `EpochError` with no restore | Seeds 13 and 14 | caae1af |
| A core that lagged refused a snapshot at an acknowledged index as ahead of the log | Seed 17 | caae1af |
| A receiver whose address was not UTF-8 made its neighbors' status fail, so that healthy cores showed as down | Seeds 21, 22 and 25, with liars | cf4bca5 |
| A port that was reserved for a node was taken, where the system hands out ports from 16384 | Seed 21, and once in the lab | c73ec09 |
| Deliveries of up to 2.9, 3.6 and 2.7 s, on 4 cores | Seeds 23, 31 and 33 | Not shown: 23 and 33 later held on 6 cores, and 31 was not run again |
| Deliveries of up to 10.8, 11.9 and 3.6 s, in the fleet | All three runs, the second after random tuning had ended | No: see above |
| Deliveries of up to 6.6 s in thin-links.yaml, on 4 saturated cores | The lab | Not shown: it later held on 6 |

A seed does not fix the timing, so a run that passes with the same seed says little about a fix. The fixes' own tests hold them.

**A wrong guess.** The recorder's 105 readers all grew their records at the same index, so the first 10.8 s were put down to the recorder. It now keeps short stretches and reports
its own stalls. The scattered lateness shrank, but a stall of the same length came back in the last round.
