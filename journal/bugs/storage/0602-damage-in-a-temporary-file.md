# Damage in a temporary file was delivered

**Found by** an independent tester of clients.

**How it showed.** While a snapshot loaded, one bit flipped in the file that keeps the commands after it. `tail` printed "pay 9190" for "pay 1190", and exited 0.

**Cause.** Blocks were checked before they went into that file, and not after. A replica's snapshot had the same gap: it was hashed as it was read back, so damage would have been published.

**Fix.** Both use `vfs.Scratch`, which now keeps a checksum of each 64 KiB in memory and gives back nothing that fails it. A reader then goes on from its node, and a publish fails.

**Test.** `TestAScratchFileGivesBackWhatWasWrittenOrAnError`.
