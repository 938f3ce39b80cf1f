# What callers must trust

These rows were read against the code. None was staged on real processes.

**S3 and S4, a receiver's unsigned word, are open.** `TestAReceiversUnsignedWordDecidesNothing` is marked as expected to
fail. Asking a core directly would stop current reads at a depot whose applications have no route to one. A core would
have to sign each answer over the caller's nonce, and receivers pass that on. No node of v0.4.0 does, and a hostile one
would pose as such, so a reader can insist only once a new format is in force.

**S2, callers over JSON and gRPC.** The server cannot make a caller check anything. curl checks a certificate's chain
and name, and whatever an honest node sends to pass that check, the thief of its key can send too. Such a caller can ask
for signed blocks, fetch `/revocations.pem`, and insist on the cores' host name. One that does none of these trusts its
node.

**S8, guesses at packed commands.** The length of bytes that are packed together tells how alike they are, and
encryption keeps lengths. Packing each client apart would end that, at the price of most of the gain for small commands,
and so of the thin lines that packing exists for. So a fix is possible, and was not chosen.

**S11, who may read and sign.** Every depot is to get every command, and receivers relay to each other, so a receiver
holds all keys' bytes. Only the application can keep them secret, by encrypting them. A core must read its log after an
unattended reboot, so a key for it would lie on the same machine. Paxos assumes that voters do not lie: seven cores
could outvote two liars only with quorums of five, and a commit is promised on four.

**A second reading, by a model that had not written this.** S2 holds. S8 does not, since clients could be packed apart.
S11 holds only for stolen cores and receivers. So S8, clients' reads and plain logs are open bugs, with marked tests in
`core/secrecy_test.go`. That `tidewater page` asks for no credentials has no test.
