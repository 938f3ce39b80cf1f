# Two importers that both give way

**The problem.** Real orphans.yaml had p99s of 477, 317 and 561 ms, and once 219 and 281. That looked like a regression. In turn on 32 threads, 285d95a had 514, 303 and 227, and 82cbd88 had 186, 639 and 397.
So both have two kinds of run. In the bad kind the whole zone stands still for half a second after the kill.

A simulated trace of every request showed why. When an importer dies, two or three of its children import within 200 ms. Each then gives way to a neighbor whose Status still names the dead importer's entry, which is senior.
That neighbor hangs below the other heir, so it delivers, and both imports end. The zone needs 0.4 to 0.8 s to find that its lane goes round in a loop.

Now an importer checks again before it lets go, by the Status that came with the answer.

| simulated | p99 around the kill | also |
| --- | --- | --- |
| No check | 428 | 51 seeds |
| **Check the entry, unless the lane is late** | 347 | The same seeds |
| Check every condition of giving way, always | 323 for 356, on 24 others | Imports merge too slowly on a full link: wide draw 300103 was late on 2 seeds of 19, for none |
| Also stop trusting neighbors after three refusals | 317 for 323 | A tenth more copies across regions |

No real run has the check yet.
