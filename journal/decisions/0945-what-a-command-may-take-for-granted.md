# What a command may take for granted

Five bugs had one shape: the program took something that it could not know for granted, and the cost was data.
Each was found by typing what an operator would.

| taken for granted | what followed |
| --- | --- |
| A client that may submit may also say what a state is | One `publish` of `[]` gave a lock two holders |
| If any line has a snapshot, every reader can use one | A trim stranded `billing` without a word, because `leases` had one |
| Where there is no terminal, the answer is yes | `ssh admin tidewater trim` asked nothing |
| A pipe that ends has given all | 300 of 690 bytes became the state, and the next trim took the commands |
| `000100`, `6m` and `2.000GB` have one meaning | Index 64; six minutes for six months; 2 GB for 2 TB |

## The right to publish

A client's certificate lists its applications, and the default is none. Older certificates list nothing, and must go on working.

| for the table of leases | why not |
| --- | --- |
| Older credentials keep all | Leaves the bug in every cluster for a year |
| The first publisher owns a line | Needs a new fact and a way to hand a line over. The first may be the wrong one |
| A service without the right serves from the log alone | Nothing then holds a retention back, and the table is lost at the next restart |
| A receiver's own certificate publishes | 2,500 depots could, where two or three need to |
| **Only a certificate that names `leases`** | Costs one step in the upgrade. Chosen |

That shuts out operators too. They can still retire the line, but cannot replace it by following a recipe at the wrong time.
A service with an older file goes on from the published table, and warns. A renewal of an older file drops the right, and says so:
refusing the renewal would let a yearly script end in expired credentials.

## When to ask

Asking before every trim is simplest. But then every nightly script has `--yes`, and the question protects nobody.
So a command asks only if the cores' status shows a loss, or if no core answers.

For `trim`, a subscription that is behind counts even if a line has its name. A name does not say that the reader loads snapshots.
The price is that a depot which is down stops an unattended trim, until it is back or retired. For `retire` and `withdraw`, the test is whether
the log goes on from a state that stays, of which the empty one at index 0 is one. A line that holds back a retention counts as lost, since the log goes with it.

The other commands were read for the same fault. `format`, `restore` and `init` refuse a folder that has something, and `cores remove` deletes no folder, and waits for the other cores.
The API does not ask: a program that calls `Trim` has the same status to look at.

## Pipes and retentions

Half a state and a whole one are the same bytes up to where the pipe ends, so no reader can tell them apart. The producer must say what it meant, with a hash, or write a file and exit well first.

A floor of an hour for `retain-age` would have caught `6m`, but tests and small disks mean their `20s`. What is wrong with `6m` is its unit, so an age that begins with `m` is refused,
and so is one below the 2 s of a delivery.
