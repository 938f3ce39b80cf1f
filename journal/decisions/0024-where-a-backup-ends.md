# Where a backup ends

**The problem.** A command is acknowledged once its slot is decided. Its block is sealed, and then stored, some
milliseconds later. A restore keeps blocks and drops accepts, since one log cannot tell which of its accepts were
decided. So of 30 backups that a script began right after `tidewater submit` had returned, 9 lacked that command.

| option | why not, or why |
| --- | --- |
| Have a restore apply the accepts | It would deliver commands that were never decided, and still miss one that four other cores had voted for |
| Wait until the blocks cover the accepts seen at the start | Misses that command too |
| Ask the running core for the last index | A backup would then need credentials and a network |
| **Wait 2 s before copying** | A core that is in touch with a majority has every commit by then. It costs nothing beside the copy of a real log |

**Left open.** The backup of a stopped core, or of one that lags, still ends at its last finished block.
