# Calls that end before their waits keep a free name from each other

**Found by** a model, as a lead, and then staged in virtual time. It is open.

**How it showed.** One caller asked for a wait of a minute, gave up sooner, and repeated with a fresh id. With deadlines of 0.5 to 3.5 s, nobody had the name 270 s after it was free.
With 4 to 12 s, the caller had it within 10 s.

**Cause.** A call that is cancelled sends no last request ([3004](../leases/3004-retries-kept-a-free-name-from-each-other.md)). Its place seems alive for longer than the next call lasts.

| option, not tried | doubt |
| --- | --- |
| Send the last request in the background | It could take the name for nobody. One that takes nothing leaves notices that outlast a call of 2 s |
| End the wait before the call's deadline | A caller who just hangs up states no deadline |
| Withdraw a cancelled call | Its repeat would lose its place, which the manual promises |

**Test.** `TestCallsThatEndBeforeTheirWaitsKeepNoNameFromTheNext`, marked as expected to fail.
