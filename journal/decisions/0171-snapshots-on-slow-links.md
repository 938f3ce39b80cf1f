# Snapshots on slow links

## A thin uplink

Under about 520 kbit/s publishing never ended. Nodes allowed HTTP/2 frames of 256 KiB, a server answers only whole frames, and a ping waits behind one. So the
publisher heard nothing for its 4 s, and hung up.

Smaller messages would have mended only the Go publisher, and a longer patience delays every failover. Nodes now allow frames of 16 KiB, which binds every client.
256 KiB then pass 56 kbit/s at the first try, in 39 s. The cost is a core's processor time for an upload: 3.3 to 3.6 s for 512 MiB in place of 2.8 to 3.2 s, in three runs each on a busy machine.

## A slow peer

A core that fetched a snapshot stayed with its first peer until that failed: 26 s for 26 MB, beside a peer twenty times as fast.

| option | against |
| --- | --- |
| Race all peers for the first chunk | Finds the nearest, not the widest, and misses one that turns slow |
| Fetch chunks from all at once | The slow peer holds up the hash, unless chunks are fetched twice. On a shared thin link that takes from agreement |
| Measure one peer at a time, and move | Chosen, and the only one built |

The signal is a peer's bytes in the last second. The action is to go on at the same byte from another, if that might halve the time left. An untried peer
counts as fast. A measurement is forgotten when the fetch is twice as old, so a peer that had a bad second gets another try, and tries take ever less of a long fetch.

On the fake clock of `TestAFetchFindsTheFastPeer`, with peers of 1 and 20 MB/s:

| case | by staying | now |
| --- | --- | --- |
| 26 MB, one slow peer first | 26 s | 2.3 s |
| 26 MB, five slow ones first | 26 s | 6.1 s |
| 26 MB, a hung one first | 31 s | 2.3 s |
| 60 MB, four slow ones | 60 s | 60.2 s |
| 1 MiB, three of 56 kbit/s | 150 s | 188 s |

With three cores on real sockets, one held to 1 MB/s, a replaced core was ready with 26 MB after 0.2 to 1.3 s in six tries.

The column for staying is arithmetic. The last row is the price: a move drops the frame that is under way, and there a frame takes 9 s.

The first version would leave a thin peer for one that had just failed, come back, and so never finish a frame. It now counts only peers that it could move to.
