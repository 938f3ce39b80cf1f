# Format 5

Formats 2 to 4 grew by tricks. What is no command is an entry with client 0, told apart by its first bytes. A header
gained a prefix of zeros for each release, and has no length. So every addition changed what relays must parse, and
stopped the fleet. This page settles one format for sessions, keys, senders, packing and the archive, so that they can
be built side by side. [formats.md](../../docs/formats.md) has the bytes of what is built.

## Header

`0 | 0 | 5 | a run of fields`: format, number, first index, count, grain, time, branch, clock of leases, last slot, last client, restores.
A reader keeps the fields that it does not know, and writes them out again, so a signature holds through an older relay.
The 5 names this framing and never changes; the field `format` says by which rules the body was made.
Blocks of formats 1 to 4 keep their bytes for ever: positions, proofs and backups refer to them.

## Entries

A batch and a block's body are rows of `kind | payload as bytes`. A reader skips a kind that it does not know. A core exits.

| kind | payload | meaning |
| --- | --- | --- |
| 1, sender | a run of fields: client, name; cores may add more, such as the turn | The commands that follow are this client's, sent with credentials of this name |
| 2, command | seq, key as bytes (up to 255), and the command to the end | Takes an index |
| 3, session | the sessions' own | Opens a session |
| 4, motion | as in format 4 | Changes the facts |

A sender is said once for a run of commands, and not in each. That makes a command 6 bytes shorter than in format 4, key
included, and a block can still point into its batches. Keys that begin with a zero byte are the product's own, as for leases.
A batch of format 5 begins with bytes that no older batch can begin with.

## The format in force

It is the `format` of the last block. It must follow from the decided values alone, since a core that is behind at the upgrade cuts blocks that others have cut already.

- **To 5:** the slot with the first batch of format 5 ends the open block, and every later block has that format. No older program has seen such a batch, since all nodes stop for this upgrade.
  The first idea was to convert the open block. That would have needed a second writer of entries.
- **From 5 on:** a `finalize` motion raises the fact `format` at its block's end. Until then a new program writes the old format. Rules of replicated state go by the format of the block.

A flag in the slot's value, as the grain has, was weighed. It needs the leader, and says nothing that the batch does not.

## Facts

New kinds of motion need no new format while 5 is open. The facts gain `retention` (what each core asks for, and so the one that holds), the one trim point,
`archives` (name, and how far each reaches) and `format`. Old motions are still judged by their old rules, because a replay must give the same facts.

## Sessions

The table in a checkpoint begins with 0, 5. For each session it has an id, an owner, a name if any, a turn and a last number, and no indexes or digests.

## Histories

A manifest is a PEM block, `TIDEWATER HISTORY`, signed by the authority like a revocation and spread like one. It is a run of fields: rank, random id,
parent, last kept block and its hash, cores with their addresses as hints. Readers still see a history as an epoch's number, so stored positions stay good.
State machines see a restore in the header, whose count of restores rises there. An entry was the first idea, but a reader
that skips empty blocks, filters by key or starts from a snapshot would miss it.
A cluster of formats 1 to 4 has no manifest, and its history has rank 0.

## Packed bytes

Packing is no part of the header, since cores need not pack alike. A signed block's additions gain the codec and the packed length of each part, and the hash
stays that of the plain body. In the log and between cores, a batch or a body may be wrapped as `codec | plain length | bytes`.

## The archive's objects

Under a prefix for each history: `manifest`, `blocks/FIRSTINDEX-FIRSTBLOCK-FIRSTTIME` (a run of signed blocks with their warrants, packed, and an index at its end),
`checkpoints/BLOCK` and `snapshots/SHA256`. Numbers have a fixed width, so a listing is in order, and an index or a time is found by its names alone.
Runs begin at blocks that the log fixes, so two writers make the same objects.

## Versions

A data folder is marked 5. The four protocols between nodes are named `/5`, and the Go client's `tidewater-submit/1` stays, as Protobuf allows its additions.
