# What the first whole run with groups showed

The long tests ran on a machine that lost half of its time, with a load of 350.

| failure | cause | now |
|---|---|---|
| Nodes of a later version were shunned | A product bug: see [7400](../../decisions/7400-gossip-rests-while-there-are-no-commands.md) | Fixed |
| A depot among the audit's liars refused every group | The forger opens a liar's connections, and calls the cores with the receiver's credentials in place of the client's | No depot is a liar. A caller trusts its depot |
| A loser was told "other history" without a restore | Its position followed a command that a blackout had renamed. That is a stated limit, which the checker lacked | It is allowed only after a command of an unsettled blackout's last moment |
| Commands of over 2 s before a blackout were renamed | By the log, they were the last before it, and the recorder itself stalled for over 3 s. I did not trace it further | Unchanged |
| The lab's two machines were not up in time | The load | Unchanged |

Later runs showed three more.

| failure | cause | now |
|---|---|---|
| The simulator's publishers were refused within a group | The refusal is new, and right | The check expects it where its own blocks have such a group |
| The manual's links failed in `node_modules` | CI installed packages into the tree | It checks types in a copy |
| `TestTheRetentionKeepsTheLastSnapshotWhileLaterOnesCannotBeStored`: a writer reported block 8, which the archive lacked | Not traced then. It did not repeat in 12 s on eight processors. My guess was that the archive's retention deleted the block between its copy and the report | The check was wrong: see [8200](8200-a-report-of-a-block-that-readers-do-not-get.md) |

The examples' tests of leaving a hung or stalled node went with the code that did so. The receiver now fails over, and internal/apps/gateway has those tests.
