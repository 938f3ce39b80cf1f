# Encrypting a piece once, and reading a block once

**The problem.** A relay takes 4.2 CPU-s/GB at peak, against a roofline of 1.4, and 3.2 was asked. **That was missed.** Three changes together took a storm of 16 s from 4.5, 4.4 and 4.5 to 3.9, 3.9 and 3.8,
and its p50 from 461, 97 and 101 to 79, 83 and 80. Its p99 went from 8,716, 311 and 276 to 196, 274 and 328, which is within the noise.

`perf record -g` over about 100 receivers of the lab, in % of their time. Small commands are fleet-model.yaml's, of 128 B.

| | peak | small commands |
| --- | --- | --- |
| System calls, with sleeping and waking | 26 | 31 |
| AES-GCM, out and in | 19 | 5 |
| Copies outside the kernel | 7 | 3 |
| BLAKE3 | 7 | 3 |
| The signature | 7 | 9 |
| Going through the commands | 8 | 10 |
| Gossip's machine | 5 | 8 |

## The commands

**One pass over the commands.** A subscription went through each block to see that it was well formed, and the reader then did so again, at 56 ns a command each time.
Now the embedded reader's own pass is the check. One call less in `codec.Reader` makes a pass 47 ns, for cores too.

**A block is fetched into the cache first.** Going from entry to entry waits for a miss at each. In one run at peak, each receiver drew its own set of these changes. These are mean samples of a receiver's 320:

| | in the application | in all but sending |
| --- | --- | --- |
| **Reading one byte of each cache line first** | 37.5 to 24.1, ± 2 | 256 to 243, ± 5 |
| The arena on huge pages | 32.4 to 29.7 | 253 to 245 |
| The heap on huge pages | 31.6 to 30.7 | 251 to 248 |
| `GOGC=300` | 31.5 to 30.9 | 249 to 250 |

That is 4% of a receiver. [An earlier try](0098-what-wakes-a-receiver.md) found no gain, with 15 receivers. Probably a block stays in the cache there.

## Parcels

A core encrypts each piece under a random key. Only that key and the piece's head go through TLS, and the encrypted
bytes lie on the socket between two records. A relay decrypts them straight into its arena, and writes the same bytes to its children with no encryption and no copy.

| | without | with |
| --- | --- | --- |
| CPU-s/GB, 100 receivers at peak for 10 s, in turn | 4.5, 4.5, 4.5 | 4.2, 4.1, 4.1 |
| p50 | 664, 82, 89 | 78, 76, 78 |
| p99 | 6,980, 135, 140 | 143, 110, 116 |
| CPU-s/GB, 43 receivers, side by side on an overloaded machine | 2.80, 2.76, 3.08 | 2.52, 2.56, 3.07 |

The first run was on a machine that had just booted, and was late. The profile promised 17%, and 8 to 9% came. The kernel's own copy grew, since its source is no longer fresh in the cache,
and less load may have made the leader cut smaller blocks.

The price is a construction of our own, though from the standard library's parts. A whole subtree shares a key, and GCM does not bind those who have the key. In the first version, a receiver that also sat
on another's link could change a parcel there and have the honest sender shunned. So a bad parcel now only ends the connection, as a bad TLS record does, and a true forger is not shunned either.
[Security](../../docs/security.md) lists what else follows. For the processor time alone that would not have been worth it. Parcels stay for the waits at peak.

## Small commands

A cut of 28% was asked, and **that was missed too.** These are CPU-s/GB of fleets that ran side by side, with fleet-model.yaml's commands and lines, on a machine that other work had filled.

| | before | with parcels | with all three changes |
| --- | --- | --- | --- |
| 14 receivers, a block each 5 ms | 13.0, 14.3, 13.4 | 13.1, 13.5, 12.9 | 12.4, 13.2, 12.8 |
| 45 receivers, blocks as the leader chose | 10.7, 10.6, 9.7 | | 10.7, 11.6, 10.2 |

At an equal pace the gain is 5%. The second row shows none, and may be a loss; its fleets need not have had blocks of one size.

On a machine of its own, with 120 receivers, no fault and runs of 10 s in turn, the three changes took 23.1, 17.0 and 17.5 to 16.2, 16.0 and 15.8: about 7%, without the first run.
The p99 did not gain: 100, 91 and 93 became 102, 115 and 95.

## Weighed

| option | gain | |
| --- | --- | --- |
| A second parser of entries, in registers | 35 ns a command for 47, about 1% with small commands | The format would be written twice |
| AES-CTR for parcels, leaving integrity to the signature | 9.0 GB/s for 4.8, about 5% | A flipped bit on the wire would pass for a forgery |
| Fewer allocations | 3% in all, and no place has over 0.4% | |

What is left is flat, and about half of it goes by pieces and not by bytes. With small commands a receiver took 53 ms a second, of which the bytes explain about a quarter. Only fewer blocks would change that much.
