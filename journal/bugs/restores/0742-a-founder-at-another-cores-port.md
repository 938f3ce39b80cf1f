# A founder stayed at another core's port

**Found by** independent testers of earlier fixes ([entries 619](0619-two-bugs-that-stay-open.md) and [643](../snapshots-and-trims/0643-what-the-last-fixes-left.md)).

**How it showed.** Cores with unequal ports had been swapped. A founder with an empty disk that started first, or one that was down during the swap, listened at the configured address at its place, which was another's. It was never reached.

**Cause.** The empty one asked once. The other never asked, since a list as long as the founders' placed it.

**Fix.** A founder whose log has no addresses asks too, if the order of the configured ones decides where it listens. It takes only the word of its own epoch. Any core that had to ask goes on asking each second until it is in touch
with a majority. If it is told another port, it closes and starts again there, in the same process.

**Cost.** Without `listen`, and with unequal ports, a start takes up to a second longer if other cores are silent.

**Still open.** Until some other core runs, the guess stands, and on one machine it keeps the port's owner from starting. Waiting would not do: a founder that missed the swap sees just what every core
of an unchanged cluster sees after a blackout, and those would wait for each other. An empty one could wait, but a new cluster that was not formatted would then have no status to say so.

**Tests.** `TestAFounderThatMissedASwapTakesItsOwnAddress`, `TestAFounderThatGuessedAnotherCoresPortGivesItUp`; and for what is open, `TestAnEmptiedFounderTakesNoOtherCoresAddress`.
