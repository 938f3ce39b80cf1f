# What the first fixes since v0.4.0 cost

`tidewater lab run scenarios/storm.yaml --out out --data /dev/shm`, on a virtual machine with 32 AMD EPYC threads that ran
nothing else, the two commits in turn. The lab found all five promises kept in each run.

| commit | p99, ms | longest gap between commits, ms | processor seconds |
| --- | --- | --- | --- |
| d2d31f6 | 5865, 122, 118 | 159, 62, 68 | 2093, 2120, 2133 |
| 046f6b1 | 116, 101, 102 | 82, 53, 56 | 2087, 2152, 2128 |

In the first run the hypervisor withheld 7.5% of the time. No fix should be faster, so the rest of the difference is taken for the
host's noise, and no cost shows above it.

No fix so far needs format 6. A fix behind a format protects nobody until `finalize`, and a new cluster would have had to
begin in it. So each was first tried as a check at the serving node, an added field or a side file. The bugs that cannot be fixed
so are in the known issues.
