# A ready core never committed again (K130)

**Found by** an independent tester of agreement.

**How it showed.** One core was down and another restarted. A third then lost one pushed batch, and nothing that was submitted there committed again.

**Cause.** A core goes after a bounded number of batches at a time. The dead core's last status counted batches of the restarted core's former run,
and wants for those filled the list in every round. The lost batch was never asked for.

**Fix.** A batch that no core in reach has takes no place in the list. That also mends the same mistake in elections, where the batches of a dead
core's ledger could keep a candidate from fetching those of a live one. It costs nothing.

**Tests.** `TestBatchesThatOnlyADeadCoreCountsHoldUpNoOther` and `TestBatchesThatOnlyADeadCoresLedgerNamesHoldUpNoElection`.
