# Laggards

Each of these was traced in a simulated case that was late.

| the wrong assumption | mend |
| --- | --- |
| A jump of the head is the stream's rate. A node 4 s behind believed itself current | A step counts for at most 4 s of the known rate |
| A second of credit is enough. On a link of 200 ms that loses packets, the parent had none most of the time | Twelve round trips |
| A parent that gains on the stream cannot be bettered, even one too weak to relay | A laggard leaves it |
| A laggard's backlog is a queue on the long link | It is not held against that link |
| Lanes can share a long connection | They spread, and hand over to a child. Two remote regions, 15 seeds: a mean of 11.2 s to 10.6 |
| A current lane may follow a neighbor that is catching up | That neighbor counts as strained |
| An uplink that owes Acks on all links can take more | It sends nothing until one comes |

Tried without gain: leaving an unfed parent at once, however long it has been so; refusing a parent that imports itself; calling all sources again when the stream returns.
Standby links for every starving node narrowed the spread (10.2 to 11.2 s), but would send a whole region to the cores at once.

These mends were made on CI's own failing seeds. Only the handover was compared by itself on other seeds. Before them, 9 of 7,000 unused chaos seeds and 16 of 832 ordeals were late.

## What still failed

[Later changes](../measurements/0149-each-change-by-itself.md) mended these four. No limit, seed or workload of these tests was changed, but the simulator now cuts blocks as the cores do. With such blocks the gossip of v0.2.0 also failed the first test and seed 192.

| test | result | limit |
| --- | --- | --- |
| `TestTwoRemoteRegionsThatReturnTogetherDoNotHoldEachOtherUp` | 11.1 s; 9.8 to 11.2 on other seeds | 10.5 s. A connection's window allows about 9.7 |
| `TestAFleetThatIsBehindCatchesUpWithoutTheLongLinks` | 0.53 copies across regions | 0.5 |
| `TestLaggardsFarFromTheCoresShareOneCopyOrTwo` | 10.1 s, since the last of these mends | 7.2 s |
| Chaos seed 192 | Waits of up to 5.5 s: laggards behind a link of 200 ms that loses 1%, with two liars | None late |

On real processes, brownout.yaml caught up in 15 s just before bd4e6ed, where v0.2.0 took 11 to 12 and the target is 8.
