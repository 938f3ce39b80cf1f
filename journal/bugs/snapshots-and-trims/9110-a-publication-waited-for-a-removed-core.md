# A publication waited for a core that had been removed

**Found by** seed 324 of `TestPlantedTinyBounds`, which a change to agreement had drawn anew. Nothing was lost.

A core asked its two peers to hold a snapshot. Both were removed within half a second, and one of them, which was far behind, went on running and did not answer. The call was still open 22 s later, beside three sound cores.

**Cause.** A request to a majority picks its peers once, and waited for them for as long as its caller did. Why that core gave no answer was not traced.

**Fix.** After each 8 s without an answer, the request fails if one of its peers has left or moved. The publisher's next try asks the members of that time.

**Cost.** A publication that takes longer than that fails if a core leaves or moves meanwhile, and must be repeated.

**Test.** That seed fails without the fix. The first 50 seeds of `TestSeeds` run as they did before.
