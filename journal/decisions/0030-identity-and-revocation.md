# Identity and revocation

**The problem.** 2,500 depots are set up by people who should have one secret file to copy, machines move, and a stolen
depot must be shut out of a fleet that no one node knows in full. These choices were reasoned, not measured.

## One file, and the cluster in the authority's certificate

The cores' names and the stream's public key could have been a separate configuration file. Then they could differ
between machines, and a core with the wrong list would count the wrong majority. In the authority's certificate they
cannot: two nodes that complete a handshake agree on both. The price is that the number of cores is fixed for the life
of a cluster. Agreement has no reconfiguration, so nothing is lost today.

Certificates are P-256, so that browsers and curl take them. The stream is signed with one Ed25519 key that all cores
share: any core's copy of a block is then the same bytes, and a receiver checks one key. The price is that a stolen
core's copy of that key cannot be revoked, which is why [each core later got its own](0033-a-key-for-each-core.md).

## Revocations as a set that floods

| option | why not, or why |
| --- | --- |
| Short-lived certificates | The authority would have to be online, and its outage would become the fleet's |
| Revocations as commands in the log | Needs a majority just when things go wrong, and a trimmed log or a receiver that starts late misses them |
| A numbered X.509 revocation list | Two copies of the authority's folder, or one restored from backup, give two lists of one number, and the later one un-revokes |
| **Signed statements, merged by name** | Any order and any repetition give the same state. A node sends all on a new connection, and news on open ones |

A statement voids what a name was issued up to a moment, rather than one serial number, because after a theft the
operator knows the depot's name and may no longer have its file. Certificate dates count whole seconds, which cannot
order "revoke, then issue" in a script, so the serial number carries the time of issue in nanoseconds.

## Refusing after the handshake

In TLS 1.3 the client is done before the server has looked at its certificate, and all it ever hears is "bad
certificate". Having the dialer wait for a greeting would give good errors, at one more round trip on every dial, which
is the path of every repair of the overlay. So the handshake checks only the signature and the dates. Role, revocation
and limits are checked right after it, and refused by a frame or an HTTP answer that says why.

## Limits that one holder cannot use up

With one limit on the calls in progress, a single holder's 2,048 open submits had every other caller over HTTP refused.
A cap for each name would have cut what a lone application may use, and many processes share one name. So the limit
stays, and behind it lies a reserve of the same size for names that hold under 1/64 of it.

Client ids stay apart from certificates. Tying them would put names into the replicated client table, a change of the
disk format, and would stop only holders who may already submit anything. A holder with many ids gets many turns, but
every other client still gets its own.

## A wrong guess

The page's viewer first passed on every GET request, on the guess that a GET cannot read commands. The `Read` call can.
The viewer now lists its paths.
