# Four doubts, and which were wrong answers

| doubt | verdict |
| --- | --- |
| The client table overflows | It hid a wrong answer. A resumed `Client` whose id was forgotten said *unknown* of its first command, ended, and then said *refused* of the next, which its predecessor had committed. An application would send those again under a new id. They are now unknown too |
| Monitors can watch leases | No wrong answer, but a lease's name, holder and token come from commands, which monitors of v0.2.0 cannot read. `Watch` now takes a role that may subscribe |
| Receivers serve trimmed commands | No wrong answer. A new reader is refused once a tick has told of the trim, which also trims the spool. One that is under way gets true commands with no gap, and [ending it](0172-what-a-stale-node-may-say.md) would end readers at the head |
| Raw calls reach the unnamed line | Left. Two applications that both give no name can load each other's state. Closing the line would break every publisher of v0.2.0, and no replica uses it |

With 2,500 clients that all submit without pause, active ones are still forgotten, and get an error. Dropping the oldest indexes in place of whole clients would
spare them, but changes how a stored log replays. It was not built.
