# Real nodes in virtual time

**Problem.** The tests of `internal/core` took 582 s, nearly all of it asleep, and several tests had failed only on busy
machines (780). A timeout on the real clock measures the machine as much as the product.

**Chosen.** `testing/synctest` around unchanged nodes, with a network in memory behind `transport.Network`. Tests of
processes run in parallel, each with a share of the processors.

| seconds, on four processors | before | after |
| --- | --- | --- |
| `internal/core` | 582 (the prototype's figure) | 32, of which one test in real time takes 19 |
| `internal/relay`, `lease` | not timed | 3, and under 4 |
| `replica` | over 31, which one test took | 10 |
| `cmd/tidewater` | 413, as the sum of its tests | 107, with eight at once; its longest takes 52 |

The tests of `audit`, `deploy` and `internal/lab` sum to 459, 112 and 132 s on a busy machine, and now overlap on a large one.

| option | why not |
| --- | --- |
| One global network in memory, inside `transport.TCP` (the prototype: 128 of 146 tests in 60 s) | A test hook in every dial, and only one test at a time. Injecting it cost two additions: `SubscriberOption` and `leaseapi.Config.Network` |
| A clock injected into every package | Not built. It would touch every timer, and TLS, HTTP/2 and contexts would still use the real one |
| A network with no delay and no bound on its buffers, as the prototype had | No writer is ever pushed back on, and a loop of calls stops the clock. Bytes now take 20 to 200 µs, and a window is 1 MiB |
| A writer that waits for bytes in flight, as in TCP | Not built. TLS and HTTP/2 write under a mutex, and the clock stands still while anybody waits for one. So a full window arrives at once |
| Plain `t.Parallel` for processes | Two processors would carry twice the nodes that they did. And loopback has 90 blocks of ports for the whole machine |

**What failed in virtual time, and why.** Nine of the cores' 146 tests did at first. None was the product's fault.

| tests | cause | fix |
| --- | --- | --- |
| Four, on lost blocks | They damage index 3, and took for granted that index 4 is in the next block. Nothing made that so but the time that a submit took | They read index 3 before they go on. Four more had the same gap |
| A snapshot that is replaced midway | It asked a receiver for a snapshot as soon as the publisher had its answer, before the tick had come | It waits until the receiver offers it |
| Two, on the lease service | It dialed real sockets | It takes a network |
| Two, on hung and slow disks | A hook of `faultfs` sleeps under the disk's mutex | They stay in real time |

Fakes that blocked on a mutex now use `virtual.Gate`. One test of replicas stays in real time, since its reader must spin
to meet a moment that takes no virtual time.

**Cost.** Computing is free, so these tests no longer see a node that is starved of processor time. The audit, the lab
and the tests of the program still do. What is left is real work: 30% of the cores' tests is TLS handshakes, and the race
detector makes the whole about eight times dearer.

**Wrong guess.** The audit's longest test took 154 s, and looked as if it had to be split. That was beside seven other
tests on four processors. With room it takes 57 s.
