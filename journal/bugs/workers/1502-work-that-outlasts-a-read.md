# A page that called the stream idle, and three that hung (W35, H28)

**Found by** independent tests of the receivers and of applications, by models.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On a thin line, `Read` gave an empty page that was not stale, while ten commands waited | A stall is marked 2 to 2.5 s into a wait, and the call ended at 2 s | An empty page needs evidence: the node knows of no later command. Otherwise the call goes on until the command comes or the stall is marked | `TestNoPageCallsTheStreamIdleWhileCommandsWait` |
| A poller that paused 3 s never got a command of 1 MB | Each call had a new cursor, and the node dropped what it had fetched | A stale call parks its subscription for 6 s, and the same request goes on with it | `TestAPollerThatPausesGetsABlockThatOutlastsItsCalls` |
| A reader with a proof got nothing at a depot that only neighbors fed | The block of its last command had left all memory. The call waited for it, and looked for a stall at the wrong index | A receiver keeps its latest 1,021 proofs. A stall in a search counts as one | `TestAReaderThatHasEveryCommandNeedsNoHistoryForItsProof` |
| A current read over JSON never ended after a restore | An empty page echoed the caller's epoch | It has the subscription's, as `Subscribe` always had | `TestAnEmptyPageMovesAPositionIntoARestoredEpoch` |

Calling a page stalled whenever the node knows of a later command was the first idea. On a healthy node a block is now and
then half there at the timeout, and its readers would have been sent away. Keeping only the cursor open between calls would
not have done either: a search needs two blocks in a row. Parking only after a stalled page failed on real
processes: the block holds up the cores' ticks on such a line, so the page is stale and not stalled.

**Cost.** A `Read` can take up to 4.5 s if a command is announced at its end and does not come. A parked subscription keeps
one of its holder's 256 places. Each piece costs a receiver one store into a table of 32 KB.

**What a test of these fixes found,** by a model that had not written them:

- A Go `Subscriber` still hung, since it repeated the node's search. That search never bound a liar, whose word "trimmed" ends
  it. So it now takes the node's verdict where the epoch passes, and searches only where a proof must overrule the epoch.
- The new epoch in an empty page was a new bug. After two restores of one backup, a poller without a proof held the first
  restore's epoch, which the second has never heard of, and was told to undo everything. Moving only positions with a proof
  was not enough, since its command may be trimmed, and it left the others' current reads hanging. Now a position moves only if
  its proof's block was found, and any other page tells the present epoch in `current_epoch`.
