# A stray is declared at its standby

**Problem.** A worker that ended at a standby before its first address had ever answered was known to no node, and `await` said yes without it.
[An independent test](../bugs/workers/4540-an-independent-test-of-declared-workers.md) found that. v0.5.0 said no.

**Invariant.** Whichever node serves a named process has it declared, unless that process says that its own node has answered it.

**Decision.** Such a stray is an ordinary worker of its standby, with the id `stray@` and a hash of its credentials, id and instance. So the roster, the retention and the data folder need nothing new,
and format 6 can express it. Once its own node has answered, it tells each standby, whose core retires the id. Unlike other workers, it

- does not make its name expected there, so an excused standby stays excused;
- stands in for no worker of the standby's own;
- counts in every zone, since nobody knows that of its first address.

**Weighed, and not built.**

- A note in the standby's memory is lost at its restart.
- An id from the first address would let a later process release an earlier. But two depots may both call theirs `localhost`, and one would release the other's.
- To release once the name is declared anywhere fails just where the first address has other workers of that name.

**Cost.** A process that begins and ends while its own node is down needs a `retire`, even if that node has declared its predecessor. Each released stray leaves a retired entry,
and at 128 entries a node's first retired one makes way, which may be an excuse. Both err towards no.

**What failed.** At first only an answer to `Report` counted. A worker whose own node served it and then died within 80 ms became a stray. Any answer to its subscription counts now.
