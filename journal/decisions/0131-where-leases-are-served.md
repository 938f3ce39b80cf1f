# Where leases are served

**The problem.** A program in another language could submit a request, but had to port the table to learn the verdict.

| where the table runs | for | against |
| --- | --- | --- |
| In the cores' own state | It is always there, and rides in checkpoints | Each core searches every command on the path of agreement, and holds a table and waiting calls of any size |
| In a replica on each core | No setup | Its line of snapshots holds back the trims of every cluster, also of those that use no lease. Started at the first call instead, it may find the log trimmed |
| In every receiver | Near the depot | A receiver's credentials must not submit |
| **In a receiver that is also given a client's credentials** | Chosen: an application like any other, on `replica` and `lease` | An operator must turn it on |

Only the last was built.

- **Trims.** The table has the line `leases`, and is published every ten minutes. Nothing is granted before the line exists: at first the
  service published in the background, and a trim that came between its first grant and that snapshot left it without a table. A service that first starts on a trimmed log
  cannot know what is held, for up to a year. It says so and waits for a table, where starting empty would grant held names.
- **A rejection is an error,** not a field of a successful answer. The fault before this one was a renewal that looked acknowledged and was void.
- **`Watch` is a long poll.** curl cannot read Connect's streams, and a caller needs the present holder, not each change.
- **It answers only while it is current:** after the verdict on a request of its own, and while its receiver hears the cores. Otherwise it ends its calls, so that they go elsewhere.
