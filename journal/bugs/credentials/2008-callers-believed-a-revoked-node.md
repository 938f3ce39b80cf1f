# Callers believed a revoked node (S20, S21)

**Found by** an independent test of security, by a model.

**How it showed.** A machine ran on a revoked core's file, with a log of its own. A Go client that had heard of the
revocation still took its acknowledgments. Read indexes, publications and the archive's writer never heard. A reader
with two addresses learned after 20 s, and never if its standby was down.

**Cause.** A revocation cut only the connection that it came on, and a revoked node does not send its own. A `Client`
loaded its credentials three times, and one copy learned. A reader asked its nodes in turn, the suspect too, and asked
cores only if it had one address.

**Fix.** `TendCertificates`, through which every connection of a caller passes, cuts it as the revocation comes into
force. A `Client` has one set of credentials, and asks all its cores before it uses any. Subscribers and commands ask
all their addresses through `revocation.Asker`, at the start and every 10 s. A subscriber asks the cores whenever fewer
than two nodes answer.

**Test.** `TestNoKindOfCallerBelievesARevokedCore` runs six kinds of caller, each from before and from after the
revocation. `TestASubscriberWithADeadStandbyLearnsThatItsNodeIsRevoked`.

**Cost.** A command makes one more connection to each core. A start waits up to 1 s if only one address answers and
another is silent.

**Limit.** After that second a caller goes on with the one node, since a depot may have no other in reach. A caller that
reaches only the thief cannot know.

**What failed.** The first version let a client go on at a second core's first response, on the belief that its
greeting, with the revocations, came before. But a response passes the queue in which the greeting waits. Once the
test's honest core was slower, the thief was believed in 29 runs of 40.

`status` asked first too, and then took 2.5 s with most cores hung. It now goes by the revocations in its file, as
before, so it can show a revoked machine that answers at a core's address.
