# A key for each core

**The problem.** All cores signed the stream with one key, whose public half was in the authority's certificate. A
revoked core's file, with any receiver's, could forge blocks for ever: at 265f100 a receiver believed a revoked core's
tick in `TestARevokedCoreCannotSign`. Credentials that were issued had to stay usable.

## Options

Only the last was built. The others were ruled out by reasoning.

| option | why not, or why |
| --- | --- |
| A new shared key with each revocation of a core | The authority must reach every honest core with a secret, just when things go wrong |
| Signing with the certificate's P-256 key | It has no tables of ours, and is slower on every receiver for every block |
| Signatures of a majority | Four checks a block, and one more exchange between cores before each block leaves |
| **An Ed25519 key derived from the certificate's key, which vouches for it** | Nothing new to store or issue. The existing revocations cover it |

A check takes 28 µs with tables and 82 µs without (`go test ./internal/stream -bench Key`, on a busy machine). A table is
0.65 MB. The base's is shared, and a signer's is made after 32 uses, so a receiver that hears all seven cores has 5.2 MB of
tables where it had 1.3. The head grew by four bytes. They come from the certificate's serial number, and not from a hash of the
key, because a thief could search for a key with another core's hash.

The warrant goes over a link just before its signer's first block. So a signature of an unknown signer is always the
neighbor's fault, and nothing has to wait for a key. A lapsed signer's block only closes the link.

Signatures outlast their certificate by 30 days. All cores are issued on one day, and open connections outlive expiry, so
without the grace a missed renewal would stop the stream at once. Without any end, a discarded file could sign for ever.

## After a revocation

Restarting each receiver's gossip would have been the least code, but a planned change of a core's key would then take the
whole overlay apart. A node drops just that signer's blocks. It starts afresh only if no other core goes on, within 3 s, from
the head and stamp that it holds, since a thief may have made those up.

**A wrong guess:** that a fresh tick always arrives within those 3 s. With all three cores of a cluster renewed and revoked
in turn under 2,000 commands a second, each receiver started afresh once or twice: a busy stream brings few ticks. A head that
moves now counts too.

What a thief does before the revocation is out of reach: it also has a vote.
