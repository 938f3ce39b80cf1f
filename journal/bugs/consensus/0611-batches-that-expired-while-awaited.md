# After a power cut, cores behind a thin link never recovered

**Found by** an independent tester of the whole cluster.

**How it showed.** The leader had many undecided proposals when the link to the two others fell to 10 Mbit/s, and they lost power. Both said "catching up" for good, with the link full.

**Cause.** A core that recovers, or wants to lead, must hold all batches of a ledger at once. Those that it had fetched expired after 10 s, as batches that nobody orders do. So the first were gone before the last had come.
A single value on a still thinner link had the same fault.

**Fix.** A batch does not expire while a held ledger or an undecided slot names it. The bound on memory is as before.

**Test.** `TestCoresRecoverAlthoughALedgersBatchesTakeLongToCome`.
