# Memory while catching up

**The problem.** The largest receiver of fleet-night.yaml has 146 MiB, for a target of 80, where the median has 65. **That is still missed, by choice.**

The large ones are the killed relays, once they are back. Each fetches 30 s of the stream in under 3 s. A piece is kept for 2 s or more from its arrival, so they fill the cache's 96 MiB.
48 real receivers at night show it, if 12 are dead for 30 s.

| rule | largest receiver there, MiB | catch-up in power-returns.yaml, simulated with four seeds, s |
| --- | --- | --- |
| **As it is** | 145, 142, 141 | 8.9, 8.9, 9.0, 8.7 |
| Beyond a live receiver's bytes, drop old pieces that no reader or child needs: "Try holding little history while catching up" | 80.4 | 13.3, 10.8, 8.9, 10.2 |
| The same, but spare what a near neighbor has yet to reach: "Try keeping history that a near neighbor lacks" | 148 | not finished |

The second rule changed nothing much in fleet-morning.yaml, or in scattered-laggards.yaml at night, each simulated with 60 receivers. But in power-returns.yaml most of a region comes back before its cores do.
Presumably those who are ahead are then the others' only near source. Its target is 11 s. The third rule saves nothing, probably since somebody in a crowd is always further behind.

So the memory stays. A depot must have it for the peak anyway, and saving it at night would slow a return after a power cut.

Not tried: keeping only the history that came from another zone, or from a spool.
