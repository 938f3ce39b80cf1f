# An independent test of declared workers

A model that had not written [the design](../../decisions/4100-workers-are-declared.md) ran the real programs against it, and ran the same scripts on v0.5.0.
Workers with ids gave no false yes. Every one but the first below came from programs without ids, for which v0.5.0 said no.

| find | cause | now |
|---|---|---|
| A depot that was retired and opened again was passed, with no worker | Its names were retired with it, and every retired name was an excuse | Only a name's own retirement excuses |
| Of two JSON or gRPC workers on a quiet stream, one died unmissed | A caller counted only once it had been given a command | It counts at its first answer. After a stale one it has 15 s, since an outage may have brought it |
| A frozen worker was forgotten 20 to 40 s after a second had started | The end of its call was taken for that of a dead machine | Any end of a call but a page counts |
| A worker of `east/` stood in for one of `west/` that had ended | Keys played no part | Without an id, a restart that both adds and drops keys is a sharing |
| Two callers with one instance got a no while both ran, and a yes once one had died | Overlapping calls were only a passing doubt | After 5 s they are a sharing |
| A sharing was lost if its receiver restarted before the roster's next round | The core kept only the last report, and recorded the holder before the sharing | It keeps it as it keeps new names, and records the holder last |
| After a restart of the depot, a process that woke ended its successor | Later meant later to call | Go tells its age, which needs no common clock |

**The excuse.** A new field needs format 7, and excuses must work before it. To leave a closed depot's workers declared would make cores of v0.5.0 wait for it for ever.
So every other retired generation is an excuse: 4, 8 and so on. What v0.5.0 has retired once is at 2, and excuses nothing, which is the safe side.

**The dead machine.** No node can tell it from a frozen one. So a lone worker without an id that moves to another machine within 30 s needs a `retire`, as in v0.5.0.
An id avoids that.

**Keys.** To demand that a successor reads all of its predecessor's keys would close more, but a replica of an old log reads all keys and then fewer, under one name.
v0.5.0 needed a field in each call for that, and a record of up to 16 KiB. What is left is a known issue, and so is the worker that ends at a standby before any node has declared it.

**A wrong guess.** To keep the sharing across the receiver's restart did not mend its test. The yes came between the two motions that recorded the worker and its sharing.
