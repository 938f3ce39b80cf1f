# A burst is forgotten

With snapshots free to be published on a full disk, the reproduction of that lock-out still failed. The core refused commands with over 1 GiB free,
and a snapshot at the last index changed nothing.

The reserve is what the log grew by in 4 s. On a disk in memory, 145 MB came so fast that this exceeded the free space. A low disk stayed low until space
was freed, so that refusals would not flap. But retention was content with 145 MB, so nothing was ever to be freed.

| option | outcome |
| --- | --- |
| No memory: low only while free space is under the reserve | Not built. Under overload it takes and refuses commands by turns, four times a second |
| A new snapshot clears it | Not built. A cluster without snapshots has the same fault |
| Low until space is freed, or until the burst's reserve, fading with a time constant of 30 s, is under the free space | Kept |

It only ends refusals that used to last for good. Under 512 MiB a disk stays low as before. The largest reserve, 4 GiB, fades to that in about a minute.

The reproduction now passes in two ways, depending on the machine. At full speed the log had two segments, and commands were taken after 17 s, which fits the fading. With
the writer slowed to 80 MB/s the disk really filled, the publisher returned, retention trimmed, and they were taken after 5 s.
