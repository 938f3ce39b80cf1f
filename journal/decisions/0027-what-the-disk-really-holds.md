# What the disk really holds

Five faults had one cause: the log believed something other than the disk.

| it believed | now |
| --- | --- |
| The page cache, in `backup`, `verify` and the scrub | A segment is evicted before it is checked, and small files before each read |
| That one good half of `meta` is enough | The scrub compares the halves at each start and each day, and writes the file again |
| That EIO at the start is a passing failure | It is damage. An unreadable last frame counts as synced, since nothing shows that it was not |
| That nobody else writes to the mark's folder | The folder must be private, and a deleted mark is made again within 250 ms |
| That every `Open` leads to a run | `Load` changes no log, and `Begin` follows once the port is bound |

**Evicting, or `O_DIRECT`.** Direct reads need aligned buffers and are not offered by every file system. Evicting only a
block's range is not enough, since the kernel keeps pages that reach beyond the range. So the scrub evicts a whole segment
as it enters it, which also keeps read-ahead useful.

**A mark folder that is not private: refuse, or run without a mark.** Running on would turn every restart into a reboot
without anyone noticing, until a blackout. The core refuses, and names the folder.

**What the flag uncovered.** Once the folder can change, a mark can be left behind and met again. The old rule took a log
one run past its mark as proven, and one two runs past as an old copy. Both were wrong. A mark that the log has passed now
proves nothing either way.
