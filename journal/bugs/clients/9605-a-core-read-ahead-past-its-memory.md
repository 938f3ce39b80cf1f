# A core read ahead past its memory

**Found** by a tester (N37). The manual gives a core 1,050 MiB, and a machine of 2 GiB.

| load | cause | before | now |
| --- | --- | --- | --- |
| 2,000 names send 1 MiB each during an outage | A name with nothing waiting was always read | 4 to 5 GiB | 651 MiB in the outage, and 1,711 at the peak after it |
| 400 callers of 1 MB on two connections | Calls that share a connection could overdraw to twice the limit. The core's own client also copied each command before it waited for room | 2.2 GiB | 1,124 to 1,171 MiB |

The new figures are single runs on busy processors.

**Fix.** Past the limit, a name's first message borrows from a reserve of 32 MiB, or waits in line. Messages of up to 256 KiB have a reserve of their own, since a few hundred
large ones on thin lines would hold up every other client for minutes. The reserves are counted apart from the total, which overdrafts can keep full for ever.
Only a name within its share overdraws past the limit. A large command is copied once it has room.

**What failed.** I blamed the rest on Connect's buffer, which grows by doubling, and read each body into one of its exact size first. The peak was 1,338 MiB, so that is gone.
The likely cause is the collector, which lets the 256 MiB double, on top of the 445 that 16 callers take. **So both peaks are still over 1,050 MiB,** and within the machine.

**Cost.** A second name with hundreds of large calls on one connection is refused sooner, with `resource_exhausted`. A large first message can now wait.

**Tests.** `TestACrowdOfNamesStaysWithinTheMemory`, `TestASecondNameOverdrawsNothingPastTheLimit`, and the marked `TestManyLargeSubmitsFitInACoresMemory`.
