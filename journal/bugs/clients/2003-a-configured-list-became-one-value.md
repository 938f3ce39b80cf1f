# A list in `--config` became one value (W30)

**Found by** an independent test of the clients, by a model.

**How it showed.** With a list under `key`, `tail` printed nothing, and `await` said that the commands were applied.

**Cause.** Every list was joined with commas. A key, an allowed prefix and a restore's source may contain a comma, so
their flags do not split at one.

**Fix.** Those flags get the items apart, and refuse an empty list, which would have meant all keys. A flag that takes
one value refuses a longer list, so `submit` no longer uses a joined key from a file that it shares with `tail`.

**Test.** `TestAListInTheConfigurationRepeatsItsFlag`.

**What failed.** The parser's `IsSlice` is false for a named type, so the first version refused a list of cores.
