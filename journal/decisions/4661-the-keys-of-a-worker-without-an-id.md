# The keys of a worker without an id

**Problem.** A process of `east/` took the place of one that had read all keys. After a restart of their receiver, any keys did. `await` then said yes for commands that nobody applied.

**Decision.** A successor must read all keys that the worker has read, or the worker is shared until it is retired. The keys are declared as the roster's posts, in the form of v0.5.0, so the record
outlasts an upgrade and a way back. The receiver only says what its worker reads, and the core compares: in `verdict`, and when it records. So a receiver without a folder need not be told anything.
A replica of an old log reads all keys and then fewer, so it says in `applies` which it works on, as in v0.5.0.

**Weighed, and not built.**

- The data folder alone fails without one, and at a core.
- A digest alone has a fixed size, but cannot tell a gain from a loss. An application with its receiver inside always restarts with it, so each gain would be a no. Only prefixes of over 8 KiB get a digest.
- To call a gain a sharing too would refuse a sound worker, though somebody does apply every key.

**Left.** Processes that send what one restarted process would. And keys are recorded one motion after the worker, so they are lost if its receiver and that core both restart in between.
