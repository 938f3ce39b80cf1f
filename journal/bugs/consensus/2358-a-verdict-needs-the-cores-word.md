# A verdict needs the cores' word (S3, S4, S1)

**Invariant.** What makes a Go reader skip, undo or call itself current rests on a core's signature, and no node says it while it is out of touch.

## A receiver's word decided

**Found by** an independent test of security, by a model. A receiver could give a `Subscriber` an old read index, or say that commands were trimmed, lost or undone.

| claim | evidence |
| --- | --- |
| A read index | The reader draws a challenge, the receiver passes it on, and the core signs both. It signs as it does for archives, under another label |
| Trimmed, or lost | The tick that told the receiver. The error's numbers are the tick's |
| Undone | The reader judges its position by a tick, and looks for its proof itself |
| A proof that does not fit | The reader asks again by index alone, and compares the blocks itself |
| An epoch that is later than the cluster's | A signed read index, since an old tick would look the same |

| option | why not |
| --- | --- |
| Ask a core directly | An application may have no route to one |
| A tunnel through the receiver | Each application would hold a connection to a core, through the depot's firewall |
| A challenge for every verdict | A receiver that hears the cores only through others could give none |

**Tests.** `TestAReceiversUnsignedWordDecidesNothing`, `TestASubscriberTakesNoOldReadIndex`.

**Cost.** Each round of a `Subscriber`'s read indexes takes one signature at a core, and two checks at the reader. Several `Subscriber`s at one receiver no longer share a call to the core.

**Wrong on the way.** At first the reader asked every node by index alone, so one liar kept an honest node from telling of an undo. `TestALiarKeepsNoOtherNodeFromJudgingAPosition`.
An independent test, by a model, found that a reader went on insisting after a restore to before `finalize`, and a rollback. A core's word of a later epoch in format 5 now ends that. `TestOnlyALaterEpochEndsTheDemandForEvidence`.

**What stays.** Receivers of v0.4.0 show no evidence, and upgrades roll. So a reader insists only once it has heard of format 6: from a block, a tick, a read index, or any node that it asks for revocations.
One that has only ever met the thief cannot know, as it cannot know of a revocation. `TestALoneReceiverCannotPoseAsAnOldOne` is marked. The release that no longer rolls from v0.4.0 can always insist.
A tick is also no proof of the present. A thief can show one from before a restore to a reader that has not seen the restore, or a loss that has been repaired since.

## A node that was cut off gave old verdicts

**Found by** an independent test of the depots, by a model. A restore undid a trim while one depot reached no core. Its reader got a `TrimmedError` for commands that the cores had.

**Fix.** A node that is out of touch has its reader wait. After a silence a receiver waits 3 s more, since what ends one may be as old.
That wait is only for trims and losses. The audit showed that it held up the `EpochError` after every restore, and a needless undo loses nothing.

**Test.** `TestANodeThatIsCutOffGivesNoVerdict`.

**Cost.** A true verdict comes only once the node is back. So does the first command of a reader whose proof is that of a trimmed block.

## A reader asked only its own core for revocations

By reading: a `Subscriber` that only called `ReadIndex` never learned its node's name, and so took that core for a second one. It now asks two. `TestAReaderThatHasNotReadItsCoreAsksASecond`.
