# A leap over a core's own votes (L10)

**Found** by staging what journal 1010 had left open: a converted checkpoint need not have had a quorum. The guess was that nothing
is lost, since the others keep their votes until they store the block. That was wrong. With the only copy of the block damaged,
and a blackout, the command was lost although two cores had its vote.

**Cause.** No core was sure, so none counted as able to cut the block, and both leapt to the checkpoint.

**Fix.** A checkpoint's trail is a digest of all values up to it. Before a leap, a core whose accepts lead to that trail takes them as
decided, and cuts the blocks. It does so once, so it cannot keep a needed leap from happening.

**Weighed.** Counting unsure cores could hang a recovery, which must first apply that slot. Dropping the converted checkpoint would
end a restore at older damage.

**Left.** A checkpoint without a trail, or in a later branch, proves no vote, and the core leaps as before.

**Test.** `TestVotesMendABlockThatOnlyAConvertedCheckpointCovers`.
Its first version also cut off the two cores' votes for later slots, which made them old copies, and no fix could pass it. The first
core now ends at that block. It then fails 20 of 20 runs without the fix.
