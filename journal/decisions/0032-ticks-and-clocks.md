# Ticks, and clocks that disagree

**The problem.** A tick tells a receiver that an idle stream is alive. To stop an old one from being replayed, a node takes
only a tick whose stamp is higher than its last, and the stamp was the signing core's wall clock. So one tick from a core
that ran an hour ahead shut out the other cores' for an hour. The receiver then reported no word from a majority, and
kept calling seeds, whenever the stream was idle. No run showed it, because the lab's and the simulator's cores share a
clock. It was found by reading.

| option | why not, or why |
| --- | --- |
| Number the ticks through agreement | An idle cluster would write to its disks every second |
| Keep the last stamp of each core | A tick does not say who signed it, so the format would change |
| Take a lower stamp after a silence | Any neighbor could then keep a cut-off node content with old ticks |
| Let cores adopt the stamps in each other's statuses | The highest stamp is lost when all cores restart, while receivers still hold it |
| **Send a core the newest tick when its status shows one over a second older** | It is signed, so nobody can push the stamps ahead, and a released core ignores it |

None of the others was built. Clocks that differ by less than a second are left alone, so a receiver that moves to a slower
core's tree can go without a tick for up to 2 s.
