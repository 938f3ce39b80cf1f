# A state with many encodings

**Found by** an independent tester of applications.

**How it showed.** The newest snapshot was unusable, and the state was a map written with `encoding/gob`. Every new replica ended with "Restore has changed the state all the same", which was false, and did not try the snapshot before.

**Cause.** The replica compared hashes of two calls of `Snapshot`. Nothing asks that those write the same bytes.

**Fix.** It compares how often each byte value occurs, which no order of a map changes. If two calls before `Restore` differ even so, as with a date in them, it relies on the rule that a failed `Restore` changes nothing.

**Rejected.** Hashing several times to see whether the bytes repeat: a small map often comes in the same order by chance.

**Cost.** A `Restore` that breaks that rule is no longer caught if it only moves bytes about, or if its state writes other bytes each time.

**Still open.** A tester of the fix showed that under gzip two counts of a small map may agree by chance, and the third not: 8 of 60 replicas ended, where 10 of 30 had. More samples would only make that rarer, and every start slower.
Test: `TestAStateWhoseBytesVaryNowAndThenFallsBackFromABrokenSnapshot`.

**Test.** `TestAStateWithManyEncodingsFallsBackFromABrokenSnapshot`.
