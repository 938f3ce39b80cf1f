# The examples skipped new orders (W24)

**Found by** an independent test of the clients, by a model.

**How it showed.** The Go dispatcher was run on `monday/orders` and then on `tuesday/orders`. It skipped two new orders,
and said that all were applied. The Python one did the same with other arguments.

**Cause.** Both took the session's count as proof that the first commands of their input were committed. Only `submit
--session` compared them.

**Fix.** That comparison is now `submit.Earlier`, and `Client.CheckCommitted` offers it to applications. The Go
dispatcher also refuses a session with commands if its file has no stored id, since two days' orders can begin alike.

The sum needs XXH64, which Python does not come with. So that example sends each skipped order again under its number,
which commits nothing and is refused for other bytes. Past the retry window it fails, and skips nothing.

**Test.** `TestADispatcherSkipsNoOrdersOfAnotherFile`, and three more runs in
`TestPythonClientOutlastsACoreAndAReceiver`.

**What failed.** A test by a model showed that the Python dispatcher was thus of no use after a trim. It now stores its
orders before it sends them, and compares with those where the cores no longer know.
`TestPythonDispatcherComparesOrdersThatTheCoresHaveForgotten`.
