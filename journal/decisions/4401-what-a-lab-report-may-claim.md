# A lab report claims only what its run tried

**Found** by an independent reader, a model. Every report without a violation said "All five promises held", also of an empty run. Runs on many machines gave the
worst machine's stolen time as the run's, and late pairs without a total.

**Fix.** `Result.Promises` gives each promise one of three outcomes. The fourth counts as tried if a command was due while its client could reach only a minority, and the fifth
if a tuning was forced. The page and the summary both use it. No rule of the checker changed.

**Numbers in scenarios.** `per_s: 2.000` ran at a thousandth of the load, since only whole numbers were checked for a point that may part thousands. Refusing it in every number
would also refuse `skew: 1.125`, which nobody means as a thousand. So shares, skews and percentages are exempt.
