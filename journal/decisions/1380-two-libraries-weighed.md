# Two libraries, weighed

Two pieces of our own code looked like a library's job. A library should replace them if it is well kept and as fast.
The figures are medians of five runs in turn, with the range, on a crowded machine. The trial is in "Keep the trial of libraries for signatures and for snapshots' transfers".

## Checking a block's signature

| | µs a check |
| --- | --- |
| `crypto/ed25519` | 55 (50 to 64) |
| Cloudflare's circl | 66 (52 to 82) |
| curve25519-voi, with an expanded key | 32 (31 to 46) |
| **Our tables, over filippo.io/edwards25519** | 25 (18 to 30) |

The guess was that no library would come near, and voi does. But it is a quarter slower, has no tagged version, and the newest that we could get is of 2023.
The tables stay: they are 45 lines, do no arithmetic of their own, hold no secret, and are fuzzed against the standard library.

## A snapshot's way from core to core

Chunks of 256 KiB, over HTTP/2 and TLS on loopback:

| | MB/s |
| --- | --- |
| **The body of a plain answer, with `net/http`** | 450 (423 to 521) |
| A stream of Connect | 348 (306 to 408) |

Connect would spare about 35 lines that encode a request and turn a status into an error. It would add a schema, its generated code, and a reader over the stream's messages. So that stays too.
