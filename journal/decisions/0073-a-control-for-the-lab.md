# A control for the lab

**The problem.** When a run on many machines was late, it took guesses to say whether the machines or the product were the limit,
and [several were wrong](../measurements/0078-many-machines.md). `lab run --control` (9ba2366) runs the least that any protocol must do, over the same
processes, links and load.

| choice | the other way | why |
| --- | --- | --- |
| One core orders and signs, without a disk | Real cores above fixed trees | The control would then share the product's faults on the cores' machines |
| Four trees, each receiver relaying in one | One tree | Five sixths of the uplinks would be idle, and a relay would send twice its line at peak |
| The fewest children that reach everybody: 5 or 6 at full size | As many as an uplink carries | That is shallower, but a machine of four such relays sends nine streams, and the control would measure its own plan |
| Only events that change capacities | All events | A fixed tree below a dead relay gets nothing, which says nothing about machines |
| A slow child holds up its parent after 200 blocks | Queue without a bound | Memory. It also shows what routing around a weak machine is worth |

The other ways were reasoned about, not built. The figures below are one run each, on a machine that was 80 to 90% busy with other
work, with the gossip of 265f100. They are `delivery_ms`, as p50 and p99.

| case | product | control | CPU-s/GB of the two |
| --- | --- | --- | --- |
| coreless-region.yaml | 3,801, 6,291 | 83, 272 | 15.1, 5.7 |
| satellite.yaml (the control has no power cuts) | 291, 1,524 | 289, 313 | 25.0, 10.2 |
| crowded-hosts.yaml with 36 receivers | 38, 166 | 56, 434 | 6.8, 4.9 |
| large-commands.yaml | 864, 3,097 | 1,540, 2,916 | 50.1, 20.3 |

So the collapse in the first is the product's. In the third the product goes around throttled relays, and the control cannot. The
last is no floor: the control sends a command of 1 MiB whole, to one child after another.

## Shared lines, and who went late first

A shared line is a queue in one machine's table, so its nodes are placed on one machine. The other way was to share it as
[a region's cap](0079-one-link-on-many-machines.md) is shared, which is wrong for a tenth of a second after each change, and needs
hundreds of such shares. A later entry takes its nodes out before lines are filled, so that no line is left with holes.

`detail.first_late` includes the warm-up. In coreless-region.yaml the first violation is at 0.1 s, and the first late delivery is
of a command from 9.6 s earlier, 0.4 s after the load began.

## Compression

The lines of fleet-broadband.yaml carry only the compressed stream, so the control could not run it. Its sequencer now packs each block with the product's codec, unless it looks random, and every node unpacks
after it has passed the block on. The trees are laid for the compressed rate. Dispatch commands leave 0.244 on the wire. Clients still send plain commands to the one sequencer, so its links must carry those.
