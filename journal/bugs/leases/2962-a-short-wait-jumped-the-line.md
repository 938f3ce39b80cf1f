# A short wait took a name before a live waiter

**Found by** an independent test of the cores, by a model. It is a regression of [2850](2850-a-waiter-gets-notice.md).

**How it showed.** A name had long been free, with a dead waiter in its line. While the next waiter sat out that one's notice, a later caller who waited 0.5 s got the name.

**Cause.** Such a caller asks last as one who does not wait. That was granted once the turns had passed, counted from when the name became free.

**Fix,** in format 6. Nobody gets a free name while a waiter ahead, who has asked since it is free, is not a whole turn overdue. A request that does not wait
takes its own sender out of that count. Without this, short waits that run out would keep the name from each other for ever.

**Cost.** A waiter who dies during a notice keeps others out for the rest of it, and one turn.

**Tests.** `TestNoShortWaitOvertakesAWaiterWhoSitsOutANotice`, `TestShortWaitsThatRunOutKeepNoNameFromEachOther`.
