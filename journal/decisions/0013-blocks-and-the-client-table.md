# Blocks, the client table and catching up

## Problem

Commands must be written once: seven logs share a disk that takes about 280,000 commands a second, so a log plus an
archive would halve the rate. Yet history must be readable as finished blocks, and a core that is hours behind must
arrive at the same table of clients as the others.

## Options

1. **Replay slots.** A laggard gets old values and batches, repeats included. One path for any lag, but the log needs a
   second index, and the same bytes have to be served in two shapes.
2. **Blocks, then a snapshot of the table.** The snapshot is up to tens of MB and has to match a block exactly, for
   every catch-up however short.
3. **Make the table follow from the blocks.** Chosen. A dropped entry changes nothing, registrations show as the highest
   client id in the header, and clients are evicted only at a block's end. A restart, a catch-up and a restore are then
   the same replay, and a snapshot travels only when history has been trimmed.

Entries are self-contained, so a block is a list of slices of batches, and that list is all the log stores for it.
That costs about 6 bytes a command against grouping by client: 0.6% at 1 KB.

## Who ends a block

The leader, by a flag in the value, so all cores cut alike and the block rate is still tuned. Acknowledgments do not wait
for it. Blocks could have been one per slot, but slots come about 300 times a second at any load, and at night 1,000
receivers on one machine can afford about 50.

## The retry window

The table keeps the indexes of each client's last 8,192 commands. Letting clients report what they have seen
acknowledged would keep less, but "send it again and get the same index" would then depend on what the client once said.
The slices are only ever appended to, so a checkpoint shares them and is encoded off the writer: all cores checkpoint at
the same block, and a pause there would stall every vote at once.
