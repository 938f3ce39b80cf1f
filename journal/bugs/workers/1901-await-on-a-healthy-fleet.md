# Await failed on a healthy fleet

**Found by** independent tests of the clients and the depots, by models (H29). Each time, all had applied the command, and `await` said no for good.

| after | cause | fix | test |
| --- | --- | --- | --- |
| A snapshot inside a `Hold` | The replica that stands in meanwhile took the application's name, and was then missed as a second worker | It takes no name | `TestTheReplicaOfAPauseIsNoWorker` |
| The Python example's `depot --current` | The same | The same | `TestPythonClientOutlastsACoreAndAReceiver` |
| 64 guests at a standby | Guests and workers shared one limit | Guests have their own, and one past it only loses its line in status | `TestGuestsTakeNoRoomFromWorkers` |
| `tail --count` | It left its loop at the last batch, which so never counted. Nor did a subscription report at its end | It marks what it printed, and a named subscription makes a last report | `TestIndexAndAwait` |
| Revocations, while a depot's disk hung | Each connection that brought one waited for the disk, until the one to the core did | Notices leave the saving to one task | `TestANoticeDoesNotWaitForTheDisk` |

Letting `tail`'s loop go on once more would have been simpler, but would count the rest of a batch that `--count` had cut.

**Cost.** A named subscription that has moved since its last report ends one round trip later, or 2 s if its receiver hangs.
A node that loses power just after a notice may not have saved it, and gets it again on its first connection.
