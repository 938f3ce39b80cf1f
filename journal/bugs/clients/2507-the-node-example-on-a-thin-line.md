# The Node.js example could not read a backlog over 2 Mbit/s

**Found by** an independent test of the examples, by a model. A page of 1.5 MB outlasted the call's 5 s, at every try.

**Cause.** The limit was on the whole call. **Fix.** It is on silence.

**Test.** `TestNodeClientWaitsForAPageThatKeepsComing`.
