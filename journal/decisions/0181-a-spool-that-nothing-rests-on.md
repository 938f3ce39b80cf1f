# A spool that nothing rests on

## Problem

A receiver's disk may be slow, full, or wrong, and a child shuns a parent that sends a bad piece. A spool must cost neither the live stream nor the parent's name.

## Choices

None was timed against another. They differ in what can go wrong.

| question | chosen | not chosen |
| --- | --- | --- |
| After a restart | It is empty. The files have no names, so there is no format, recovery or cleaning up | Reading it again: whoever restarts has a gap at the end, and must prove the epoch and branch of what it finds |
| Checking what is read | A CRC-32C for each chunk, kept in memory | The signature: slower, and a true piece of an undone branch would pass |
| Files | 16 segments, deleted oldest first | One ring, which never gives space back at night or on a disk that fills |
| Writing | One `pwritev` for each 256 KiB, straight from the pieces' memory, by a goroutine of its own | A write under the relay's mutex |
| A disk that lags | 8 MiB may wait. Beyond that pieces are dropped, and the spool starts anew after the gap | Several spans in an offer |
| A revoked signer | All is dropped, if that signer has had a say in this node's stream | A list of signers for each chunk |

## In the lab

The lab's receivers keep their spools in `/dev/shm`. A hundred of them at peak write 1 GB/s, which on the machine's one disk would hold up the cores' syncs
and fill it within a minute. So the lab measures the spool's processor time and its offers, but not a real disk's delay. The simulator charges 2 ms for each read, and no processor time.
