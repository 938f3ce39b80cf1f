# The full size

fleet-storm.yaml ran whole, once, at bd4e6ed, with two receivers to a machine. [Performance](../../docs/performance.md#scenarios) has the figures. The p99 was 174 ms, where b697012 had 301 to 864, and no pair was late.
The witness ruled out 19 machine-seconds, which changed no figure. The 80 killed relays caught up in 27 s, from 57.

It did not run three times, nor beside its control, and 2,500 and 10,000 receivers were not simulated again.

The rehearsal on fleet-model.yaml mattered: its first run had a p99 of 1,835 ms, for causes that [the simulator could not show](../decisions/0144-uplinks-and-windows.md). One of its last three runs still had late pairs,
at most 2.9 s, on machines that were three quarters busy. That was not traced.

Those three runs had a p99 of 181, 169 and 171 ms. At f00245e, on other machines, they had 455, 196 and 208, and no late pair. The two commits were not run in turn, so the difference may be the machines'.
The first run lagged by up to 2.1 s through its warm-up, and had five changes of leader where two are planned, with commit gaps of 280 and 233 ms. The witness saw no stall on a core's machine.
