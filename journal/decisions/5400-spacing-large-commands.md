# Spacing large commands before their commit

**Problem.** Of 300 ordinary draws (from 3100000 on, without zones), 17 were late. Six of those had several commands of 1 MiB close together.

**Invariant.** No small command waits for the spacing, and no large one waits over 4 s at a core.

## Choice

Each core's intake has a `spacing.Gate`. It hears of every large block, whoever took its commands, and draws its own turn around the
time at which six copies would have left the narrower of its own uplink and a typical receiver's. Nothing is added to the wire.

- **Not in the leader.** A core's batches are ordered in turn, so a held batch would hold that core's small commands.
- **A small command releases its client's large ones.** The order of a client must be kept, so the only other way is to make it wait.
  That moves its wait ahead of the commit, which is no gain. The price is high: in every scenario each client sends all
  sizes, so there the gate does nothing. `fleetsim --large-apart` has the large ones come from clients of their own.
- **A bulk load is known by its bytes.** A client that waits for answers offers only what is admitted, so a measured rate alone
  would rise slowly. With over 8 MiB held, the oldest goes at once.

## Trials

Six draws with large commands, eight seeds each, with zones. They were picked for having been late, so they say nothing of the overall rate.

| gate | late of 48 |
| --- | --- |
| None | 20 |
| Three copies of a typical receiver's uplink | 19 |
| Six | 16 |
| Three, of the narrower of that and the core's | 16 |
| The same, with one gate for all cores, which no real cluster has | 13 |
| Six, of the narrower | 11 |
| The same, with room for twice the rate of the last 8 s | 14 |
| **That over 4 s, with 250 ms tolerated, and old gaps that shrink with new ones** | 14 |

All but the last two had an allowance of 100 ms. It is now 200, so that uplinks over 252 Mbit/s hold nothing. An earlier trial, with one ideal gate,
had gone from 16 to 2 of 219. What stays late here is mostly hosts with a few hundredths of a processor, which no uplink tells of, and
single commands that cores with thin lines cannot pass on.

Three ways to make gossip more patient during large blocks gained nothing on the same 48 (22, 23 and 23 late): reckoning with the node's own uplink,
doubling the allowance, and never leaving a parent that still sends.

## The strict gate was the wrong one

It is in commit c4e4b24a. With real processes, three commands of 1 MiB a second, and receivers on 100 Mbit/s, it held every command for 4 s, to protect
a delivery of 20 ms. A steady load above the gate's rate only fills it. The last two rows had median commits of 518 and 32 ms there, and the last a p99 of 292 (one run each, on a busy machine).

## Fresh draws

600 ordinary ones from 5400000 on, with gossip as in that commit. 124 have commands of 1 MiB. The aims were 1% with zones and 2% without, and are missed.

| late of 600 | with zones | without |
| --- | --- | --- |
| Clients mix sizes, so no gate acts | 13 (2.2%) | 20 (3.3%) |
| Of those, draws with large commands | 9 | 7 |
| Large commands apart, strict gate | 6 (1.0%) | 20 |
| Large commands apart, **the gate as it is** | 11 (1.8%) | not run |

The last two rows ran only the 124 again. With the strict gate, the median large command waited for 4 s in over a tenth of the 66 draws that held any. As it is, that median is
0 in the median draw of 51, 1.3 s at the 90th percentile, and 2.6 s at most. A draw's longest wait is 1.2 s at the median, and 4.0 s at most.
Without zones, 13 of the 20 are late by a link between regions.

## What the tests found

- A Go client took a held command for a stuck core, and sent it to another, where it waited anew: 8 s in place of 4. The core now says
  `receiving`, as for a slow upload. The client also forgot that word at each answer, and no longer does. A client of v0.5.0 still does, and
  sends a few commands twice until its allowance has doubled enough.
- An allowance for each block, and not for each MiB, held up a bulk load on roomy uplinks for 4 s.
