# Two slips in changing the cores

**Found by** an independent test of the operator's tools, by a model.

**A refused `cores add --request` used up its request.** The credentials are issued before the cores decide, so that a listed core can always be started, and a request is signed only once.
After a refusal, the file and the mark of its signing are now removed. Test: `TestARefusedAddLeavesItsRequestUnused`.

**A lone core that stopped right after `cores move` stranded its receivers.** They get the list with a poll, every 2 s. The command now returns three polls later. It also advised an empty folder, which for a lone core
is the loss of the log. A receiver that is not connected cannot be told, and the command says so. Test: `TestAReceiverFollowsALoneCoreThatStopsRightAfterItsMove`.
