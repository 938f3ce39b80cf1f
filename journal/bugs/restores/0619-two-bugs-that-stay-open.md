# A lost block stops a refill, and an emptied founder takes a port

**Found by** two independent testers of this round's fixes. Both are open, and no fix was built.

| bug | cause | what a fix needs | test |
| --- | --- | --- | --- |
| A block that no core has stops every refill | A parent's feed fails at that block, and offers a checkpoint only past a trim | A checkpoint after the loss, with the good blocks before it fetched as patches. Taking the checkpoint alone would leave those on one disk fewer | `TestABlockThatNoCoreHasStopsNoRefill` |
| An emptied founder that starts first takes another core's port | With as many configured addresses as founders, it takes the one at its place if no core answers, and listens there for good | To wait for an answer, which leaves an empty core with no status, or to listen anew once it has the list | `TestAnEmptiedFounderTakesNoOtherCoresAddress` |
