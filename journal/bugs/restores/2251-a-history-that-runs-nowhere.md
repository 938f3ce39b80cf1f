# A history that runs nowhere (H25)

**Found** by independent tests of the operator's tools, by models.

- A cluster had grown from one core to three. Its founder was formatted by mistake while the others were down. They returned,
  and stopped for good.
- An operator restored, went back to v0.3.0, and later upgraded again. A receiver still had that restore's word, and stopped all cores.

**Cause.** Any later word ends a core. But in neither case had the authority signed anything against the history that it ended.

**Still open.** A fix was built, and taken out again. `TestAnUnsignedFormatOfTheFounderEndsNoAddedCores` stays marked.

## What was tried

In these two cases a core *disputed* the word: it served nobody, but stored no end. Once every core of its list had said since that it was empty or in this history, it signed an
*appeal*, by which its history took the other's place in the order. That spread like any history, so receivers came back by themselves. Both cases then passed on real processes.

Independent tests and a second reading, by models, broke it again and again. In most of these the format was meant, and forgotten cores of the earlier history were switched on.

| how | mended by |
| --- | --- |
| A stolen core appealed over the highest rank | The appeal carried that place's manifest |
| The format had cores added, and its founder lost its disk | An added core's word could not be disputed |
| Two histories appealed in turn without end | Nor could an appeal |
| Founders that were empty at different times were added up | They counted only while heard |
| A restart forgot the dispute, and both histories acknowledged | The word was stored |
| A receiver of v0.4.0 kept the overruled word | Nothing |
| The founder started once before its volume was mounted | Nothing |
| The format was made on other machines, and all the old ones were switched on | Nothing |

The last two undid acknowledged commands, where v0.4.0 loses none. H25 only halts, and a restore from the stopped cores' folders brings everything back.

## Why no core can decide it

The wrong guess was that a core's own list can show that another history runs nowhere. But the added cores see the same in two runs: a later word, and then an empty founder. In one, the operator has
noticed a mistake. In the other, the format was meant, and its disk is away for a moment. They must go on in the first, and must not in the second. Likewise, cores that hear of a restore
cannot see whether it runs on other machines.

So only the operator can say which history is wanted. What is left to try is an appeal that the authority signs, as `found` does a restore. It would spare the copy and the new epoch, but not the operator.

## Weighed before

| option | why not |
| --- | --- |
| Rank a grown history above a format | Two forgotten cores of a wiped trial would end the real cluster |
| Ignore the word | Both histories would acknowledge commands, which is L1. Receivers would stay with the dead one |
| Compare epochs if one rank is 0 | The order gets cycles, and nothing tells the receivers |
