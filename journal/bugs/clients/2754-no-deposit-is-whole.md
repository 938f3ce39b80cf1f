# A receiver vouched for names that it had not heard of

**Found by** a reading of entry [2352](../restores/2352-names-at-cores.md). A name began at a core while a receiver was cut off. After a restore that receiver handed back
its old deposit, and `await` said yes without the name.

**Cause.** A deposit passed for all names up to the restore. It has only those up to the receiver's last poll.

**Fix.** A deposit brings names back, and ends no doubt. The cores are `unknown` until an operator runs `expect CORE`.

| option | why not |
| --- | --- |
| Wait for every receiver's deposit | All may have been cut off, or the name began in the last 2 s |
| Serve a new name only once a receiver has it | A core's readers would then wait for a receiver |

**Cost.** One more command after every restore, where `await` is used. Its error names that command. The tests of `await` after a restore now take this step.

**Test.** `TestAReceiverThatWasCutOffVouchesForNoNamesAtCores`.
