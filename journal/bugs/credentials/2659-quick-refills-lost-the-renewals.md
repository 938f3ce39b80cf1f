# Quick refills lost the renewals

An independent test of the operator's tools, by a model, refilled three cores in turn, each after a clean `status --check`. Renewed clients were then locked out.

**Cause.** A core waited 2 s before it fetched the others' renewals, and was ready sooner.

**Fix.** One that has none fetches at once, and warns until it has them.

**Test.** `TestRenewalsOutlastAQuickRefillOfEveryCore`.
