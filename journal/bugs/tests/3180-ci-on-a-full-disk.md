# CI on a full disk

**Found by** a run of CI, in which 30 tests or more failed, and the audit ran into its 30 minutes.

**Cause.** Go's build cache had grown to 66 GB, and the disk had about 1 GiB left. Each checkout at a new path adds its own copy of
every test program, and Go keeps an entry for five days. The cores then refused commands, as they must, and each test said so:
"too little disk is left". No promise was broken, and `go clean -cache` was the whole remedy.

CI does not check for room before it starts: a bound that is safe on one machine would refuse a run that passes on another.

**A second change.** The plain tests and the race run shared the machine, although each shares out all of its processors among its own tests.
[The audit](2942-an-audit-without-processors.md) came close to failing so. They now run one after the other, so the plain tests meet what the README's command gives them.
No test's limits, timing, load or seed changed.
