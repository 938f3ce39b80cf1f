# A renewal is no secret

**The problem.** `issue --renew` made new keys, so 2,500 secret files were copied by hand each year. A client's certificate ended with no warning, and a depot that had expired was called `silent`, with advice to retire it.
The choices below were reasoned, and then tried under faults in virtual time. In one run on real processes, with two busy processors and the folders in memory,
`renew` took 1.7 s for 2,507 certificates and three cores, whose files had 1.9 MB.

## What is signed

| option | why not, or why |
| --- | --- |
| Each node sends a request with a new key, and the operator signs those that have come | Two rounds, so a depot that is offline misses its turn. A thief can ask too. The node must store a key that nobody can make again, so it needs a disk, and a crash can cost its identity |
| The cores get an intermediate authority | A stolen core could then issue anything |
| **The authority signs the certificate in its folder again** | It needs nothing from the holder, and the result is public. The price is that a renewal changes no key: that takes a new request |

The subject and the extensions are copied as bytes. So a right that is added later is kept with no code for it, as `--allow` was on the same day, and so are the meanings of old formats.

**A renewal keeps the time of issue,** which is in the serial number, and which revocations go by. With a new time, an old copy of the authority's folder would have revived a revoked key,
and `revoke --keep-latest` would have cut off every holder that had not fetched its renewal yet.

A request is signed only once. Otherwise the natural way to let a robbed depot back in, the old command with the old request, would certify the stolen key again.

## How it travels

As facts, 2,500 certificates would add over 1 MB to every checkpoint, and need a majority, which a cluster that has expired lacks. So they are a file on each core. Cores compare a digest when they connect.

A depot that returns after its end can complete no handshake. So one protocol accepts expired certificates, and gives their holders only their own renewal. That had a gain that was not planned:
**no holder has to store anything.** The question sits in the one function through which every dial passes. A pod with a read-only secret, a Go client and `tidewater tail` all go on with a file that has expired.
A node saves its renewal only so that it can start while the cores are out of reach.

## What the tests found

- A core that had not yet fetched from the others said "not renewed", and a subscriber gave up on that for good. Now a core says so only when it is in touch with another, and has compared digests.
  The first fix asked only for a connection, and failed in the moment between that and the digest.
- The command was first content with one core, as `revoke` is. The test then damaged that core's file before the others had fetched it. It now wants most of the cores.
- A restarted receiver without a disk shows its expired certificate for a moment, which would have ended its readers. They now wait for a node that has expired.
  With one address, that wait logged no cause, since only a node's first failure was logged.

## Warnings

A client has no status, so each node warns of the certificates that it is shown. The hard part is to stop: a connection keeps showing its old certificate for weeks.
To cut such connections every few hours would have been simple, but would break uploads and waits for leases. Instead a Go program's question for its renewal tells the node that it is served.
