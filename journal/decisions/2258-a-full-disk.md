# A full disk (H6)

**Found** by the project's tests (entries 980 and 1010), and again by an independent test of the cores, by a model.

- A core whose disk filled exited, and could not start. So it never made the trim that would have freed the disk, and needed a refill.
- A disk that hung counted as room. Submits were not refused, though only a low disk could make the majority, and that one filled.

**Fix.** On a low disk, the writer waits unless its records leave room for a start and a trim. The others take that for a disk that hangs. The core still
hears of their trims, makes them, and goes on. And a core refuses submits unless the cores that are neither low nor hung are a quorum.

**Not changed.** A disk that another program fills between two looks still ends its core, with nothing lost. A core that is cut off makes no trim of its own: its
log does not grow, and only the cluster decides what is deleted. A hung disk does not make a retention give up the older snapshot, since a stall of 2 s must delete nothing.

**Tests.** `TestACoreOutlastsAFullDiskAndMakesTheTrimThatFreesIt`, `TestADiskThatHangsCountsAsNoRoom`.

**Cost.** One `statfs` for each write while the disk is low.

CI then failed `TestACoreThatReturnsWithANearlyFullDiskCatchesUp`, as did 16 of 139 further runs. The writer wanted room for its whole queue twice over, so
4 MB waited for good on a disk with 8 MB free. It now writes as many records as fit.
