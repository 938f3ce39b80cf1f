# The Go client started its uploads over on a thin line

**Found by** an independent test of the clients, by a model: 1 MB at 256 kbit/s took 80 s, and `submit` gave up first. While
staging it I found worse: a thousand commands of 1 KB did not get through in 400 s.

**Cause.** Pings wait behind the upload, so the core seems silent. The client moved on, and doubled its patience, but only
for a large command. The uploads that it had given up went on sharing the line.

**Fix.** A core says four times a second that a request is still arriving, once that has taken a second. A client that has already
moved twice in vain then allows 2 s more, and any client hangs up on any other core that says so. Only clients that ask are told: one of v0.4.0 would keep
all its abandoned uploads going. The second of delay lets a client on a wide line first leave a core to which only the way is slow.

**Weighed.** Timing the first TLS record: one hiccup would have bought a dead core half a minute. Counting the bytes that have
come: the core reads a large frame in few, large pieces.

My first form had the client learn twice the time so far, for later commands too. An independent test of it, by a model, showed that
after one thin spell the client never again left a core to which only the way was slow.
`TestAClientThatHasHadAThinUplinkLeavesACoreToWhichOnlyTheWayIsSlow` has that.

**Result** of the first form, in virtual time, where the line needs 32 s. Three runs each:

| commands | before | after |
|---|---|---|
| 1 | 71 to 72 s | 35 s |
| 5 | 45 to 47 s | 36 to 38 s |
| 40 | 49 to 51 s | 36 to 38 s |
| 1,000 | over 400 s | 40 to 41 s |

**Cost.** One timer at the core for each request of 16 KiB or more. **Test.** `TestAMegabyteCrossesAThinUplinkOnce`.
