# A restarted receiver was ready beside a minority

**Found by** an independent test of the clients, by a model. Entry [2752](2752-a-receivers-first-tick.md) had left it open.

**How it showed.** With two cores of three down, a receiver that was restarted said `ready` for about 2 s: in 78 looks during three starts of real processes.

**Cause.** Its first tick may be any node's last, however old. Pages knew that, and status did not.

**Fix.** Status goes by the same rule: the receiver waits until a core has said that it is in touch, or a second word has come. No look said `ready` then.

**Cost.** A new receiver that meets no core is ready up to 1.5 s later. One that meets a core was ready after 0.4 s.

**Test.** `TestAnOldTickDoesNotMakeANewReceiverReady`.
