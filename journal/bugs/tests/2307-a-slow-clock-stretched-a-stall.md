# A slow clock stretched a simulated stall

**Found** by CI: in seed 160 with tiny bounds, an operator's trim had not returned 20 s after the last fault.

**Cause.** The simulator's. It holds a task up for as long as the disk may stall, and measured that by the core's clock. A stall of
2.15 s on a clock at a tenth of the speed lasted 21.5 s, well past the mending. The call had not begun.

**Fix.** The delay is in true time. No limit has changed. The seed fails before this and passes after it, on the code of that run.
