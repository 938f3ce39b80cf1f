# A test of processes passed from the cache, with a program that panics

**Found by** a review of the tests. It made `main` panic, and a test in internal/rigs/rolling said `ok (cached)`.

**Cause.** Go's cache goes by what a test imports and the files that it opens. The program is built by a child process, which the cache does not see.

**Fix.** `processtest` lists every folder of the module once, which makes the cache watch each file's size and time. So `go test ./...` is right too, and an unchanged tree still
gets its cached pass. `.ci/run` also gives `-count=1` to everything. `TestAChangeOfTheProgramOutdatesAPassInGosCache` fails without the listing.
