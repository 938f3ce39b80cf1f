# Trims and the retention beside an archive, until format 7

**The problem.** Cores of v0.5.0 stop at an unknown motion or field, and an operator may wait days before `finalize`. Nothing may be lost
meanwhile, no disk may fill, and the writer was to have one implementation.

**The writer** hears a question and answers it by the same two calls in both formats, at cores of both releases. The core makes the
answer a `Clear` in format 7, and a `ConfirmArchive` in format 6. There the frozen rules let the leader's next `Expire` delete.

**A trim that waits** has no record in format 6.

| option | verdict |
| --- | --- |
| It needs a follower until `finalize` | Fills the disks of those who run `archive; trim` |
| It waits in the memory of the cores that were called | A restart forgets it, and a core that is cut off misses its cancellation |
| Any open `Inquire` is carried out | A failed trim of v0.5.0 leaves one too, and its operator was told that nothing was trimmed. It also lacks `--past-snapshot` |
| Only an `Expire` | It cannot be told from the wish of a retention on a low disk, and has no block by which a restore could void it |
| **An `Inquire` and an `Expire` of the same index** | Built. It is in the log, has its reach and its block, and any upgraded core finishes it with an ordinary `Trim` |

The `trim` of v0.5.0 still works at upgraded cores, since its look answers that `Inquire`.

**Several archives.** Format 6 wants all looks within 30 s. In v0.5.0 a single run looked at the other stores to get there. Without that,
writers that run at different hours would stop the retention. No design has both: if the retention goes on while no two stores are read at
one time, then some store is unobserved at each deletion. So the cores renew a writer's answer while another is awaited. Each writer has
then found the commands since the wish, and the last one just now. A store that loses them after its answer is in the same position as
one that loses them just after the deletion, and another archive has them. Format 7 is refused until one archive is left.

Entry 4600 takes the renewals back, and finishes a trim by an `Expire`.

All of this is in `snapshot/format6.go`, and goes with the next release that no longer rolls from format 6.
