# Two rare failures, found and not fixed

**Found by** a run of CI on a busy machine.

**A core stays stuck on a nearly full disk.** `TestACoreThatReturnsWithANearlyFullDiskCatchesUp` failed in 4 of 1,519 runs. I suspected
[the roll that `Fits` now counts](../storage/2853-starts-used-up-a-full-disk.md), but it counted none in any of them. The writer had about 4 MB of batches in force,
and wanted room for a start to repeat them. By reading, the records that would release them wait behind the one that does not fit.
[It has since been fixed](../storage/2920-votes-ran-ahead-of-blocks-on-a-low-disk.md).

**A data race in a receiver.** `Parcel.use` writes a field that `Parcel.encrypted` reads for another connection. It shows in `tidewater demo`, built with
the race detector and confined to one or two processors. Its effect is not known.
