# Two false alerts (O24)

**Found by** an independent test of operations, by a model.

**How it showed.** The advised certificates of 14 days kept an alert firing. And two clusters' archives of one name
shared an alert.

**Cause.** One rule took any certificate with under 21 days for a late one. The other grouped by the archive's name
alone.

**Fix.** Nodes export when their certificate is due, and the rule waits for that. The archive's rule also groups by
cluster.

**Test.** Two cases of `deploy/alerts_test.yml`.
