# The lab's runner

## One machine is a fleet of one

The main number at full size needs about a hundred machines, and nothing may take commands over the network. Adding that
to a runner made for one machine would have meant a second runner, so there is only the one: every machine derives the same
placement, firings and random picks from the scenario, carries out its own part, and writes its own records.

Three things cannot be derived, and they shaped the design.

| question | options | choice |
| --- | --- | --- |
| When is the run over? A machine that stops early takes its relays away from the others | Always wait the full 120 s; or look at each other | Each machine shows its clock and progress on a read-only UDP port. Waiting would have more than doubled the machine time of a 90 s run |
| What is a machine's share of a region's cap? | By its number of nodes; or by use | By nodes, a core alone on a machine in a region of 334 nodes would get 6 of 2,000 Mbit/s, less than its own clients send. So a machine gets what the others left in the last 250 ms, and at least an even part. The cap can be passed briefly |
| Who is picked at random, when machines differ on who is running? | Shuffle the candidates; or give each node a lot | A shuffle of two lists that differ by one node differs everywhere. A lot that depends only on the seed, the firing and the node changes one pick at most |

## A power cut is a stopped process

The kernel resets the connections of a killed process, and a peer on another machine cannot know that it should ignore
that. So a power cut first cuts the node off and stops it. It is killed, and its unsynced writes and its mark are dropped,
only when the power returns. Peers then see what they would of a real machine: silence, and a reset after the reboot.

## An old disk is copied while the core runs

Stopping a core to copy 600 MB would be a fault of its own, at the moment when timing starts. Log files only grow, so the
runner notes every file's size and then copies that much of each. The result is the folder at one instant, with at worst a
torn tail, however long the copy takes.

## Overlapping events stand once

The runner and the checker both need to know what was in force when. `scenario.World` holds that, without I/O: the runner
logs each change with its selectors resolved, and the checker replays them. The checker still shares nothing with the
protocols.

## Wrong guesses

- `getrusage` looked like the portable way to a node's peak memory. On Linux a child inherits its parent's peak through the
  exec, so a restarted receiver would report the runner's. Nodes read `VmHWM` instead.
- The first failing run at peak spent two more minutes waiting for receivers that would never arrive. `--drain` gives up
  sooner; it can only turn a pass into a failure.

## The load took CPU from what it measured

At 40,000 commands a second the 64 clients kept 1.4 to 2.6 processors busy, on a machine that peak load saturates. A
profile put 30% in the scheduler: 32 threads, woken for every command. Waking on whole milliseconds under heavy load gave
1.4 to 1.9, and three threads with it 1.0 to 1.2 (two runs each, on a busy machine). The tick adds half a millisecond to the
average wait, which counts against the product.

Likewise, sampling each receiver's full status ten times a second was 7% of its CPU at the night rate. It now reads the
counters alone (334c472).
