# Large commands on a thin uplink

**Found by** an independent test of the clients, by a model.

**How it showed.** At 1 Mbit/s, the Python and Node examples could not submit 1 MB. At 256 kbit/s, the Go client took 80
s where one call over JSON took 44.

**Cause.** The examples gave each attempt 5 s. The Go client guesses a fast line, and starts over each time that it
halves the guess.

**Fix.** The examples allow for the command's size at 1 Mbit/s, and on later attempts for thinner lines. The Go client
is not mended. Its policy would have to hear of the bytes that a core has acknowledged, in each of its four ways to give
up on one.

**Test.** `TestNodeClientGivesALargeCommandItsTime` and `TestPythonClientGivesALargeCommandItsTime`.
`TestALargeCommandCrossesAThinUplinkOnce` is marked as expected to fail.
