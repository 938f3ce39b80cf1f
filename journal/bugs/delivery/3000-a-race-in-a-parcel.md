# A data race in a parcel

**Found by** a run of CI on a busy machine: [the first report](../restores/2856-two-rare-failures.md).

**Cause.** A full `Parcel` is read without its lock, since its fields stay as they are. But `use` stored the caller's slice again for each further user.
That slice has the same address and length, so no wrong byte could be sent; only its capacity could differ, which nothing reads.

**Fix.** Only the first user sets it. `TestAnotherUserLeavesAFullParcelAsItIs` fails without that, under the race detector.
