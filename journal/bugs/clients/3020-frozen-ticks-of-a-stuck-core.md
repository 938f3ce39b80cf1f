# A receiver that heard only a stuck core stalled its new readers

**Found by** an independent test of the cores, by a model. It is a regression of the fix in 2854.

**How it showed.** One core's disk hung, a snapshot was published, and a receiver then reached only that core. It got every block, but a
reader that began at the next index got nothing for over 12 s.

**Cause.** A core with an old catalog stamped each tick 1 ns after its last. Those never passed the last tick that the receiver had from
another core. So the receiver placed new readers at that old tick's block, which no cache and no log in its reach had.

**Fix.** Such a core's tick must pass another core's last, and never its next. It now stamps just above the highest that a receiver has
reminded it of, and otherwise goes on at half the pace of time. The pace is for gaps of up to 1 s, of which no receiver reminds a core.
Its clock still has no say. I rejected a fixed handicap on the clock, since the other cores learn a fast clock only from the stamps, and would stay behind it.

**Test.** `TestACoreWithAnOldCatalogPassesAnothersLastTickAndNotItsNext`, beside the unchanged `TestTheTicksOfACoreWithAnOldCatalogOutrankNoOthers`.

**Cost.** By reasoning, not measured: if the stuck core's stamps led the others' by up to 1 s, they now do so for up to 2 s, and not 1 s.

**Still open,** and older: such a receiver cannot fetch a block again that has left its cache, since a core serves neighbors from its log.
Serving them from memory would change what a core offers, which was too much to be sure of. Test: `TestAReceiverGetsABlockAgainThatItsOnlyCoreCannotWrite`.
