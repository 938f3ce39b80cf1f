# A restore that signed by itself dropped the renewals

**Found** by an independent test of the operator's tools, by a model. The machines' files had outlived their first term. After the restore the cores never met, or clients were locked out.

**Cause.** A backup has no renewals, and the recipe moves the core's away. `found` hands them out, but a `restore` that stands in for it brought only the revocations.

**Fix.** With the authority's folder, `restore` and `format` leave the renewals in the data folder.

**Test.** `TestARestoreWithTheAuthorityKeepsTheRenewals`.
