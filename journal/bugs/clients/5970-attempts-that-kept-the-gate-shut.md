# Attempts that were given up kept the spacing's gate shut

An independent test by a model found this, in commit ab77e225.

**Problem.** A JSON client sent ten commands of 1 MiB with a timeout of 2 s, and sent each again until it was committed. The only depot had an
uplink of 5 Mbit/s. v0.5.0 committed all in 2.3 s. This version committed the first, and then none of 29 attempts in 60 s.

**Cause.** To drop a call's held commands, the intake released them into the queue and removed them from there. So the gate counted each as sent,
and put the core's next turn off by a whole gap. Only a commit brings that turn forward again. With a gap longer than the timeout, none ever came.

**Mended.** Held commands are now dropped without a word to the gate. The same run takes 19 s, with four attempts that time out. Also, a call that
states a deadline too near for the longest wait is not held at all. Go clients and callers without an id state none that the gate could see, so their
timeouts must still allow for the wait.

## What held, on real processes

| test | result |
| --- | --- |
| 139 large commands from six command lines (three of v0.5.0) and four JSON clients, while each of three cores is killed, paused and ended | None lost, doubled, reordered or failed |
| Small commands beside those, before the faults | Median 20 ms, most 65 |
| A small command behind 2, 5 and 7 held ones of its own client | 40 to 80 ms |

Seconds for commands of 1 MiB, twice each, on a busy machine:

| depots | 40 at once | 20 in turn |
| --- | --- | --- |
| One without a limit, v0.5.0 | 1.6, 1.2 | 1.4, 1.2 |
| One without a limit | 1.4, 0.7 | 1.3, 1.2 |
| One on 5 Mbit/s, v0.5.0 | 1.4, 0.6 | 1.6, 1.1 |
| One on 5 Mbit/s | 3.5, 2.9 | 9.9, 11.5 |
| That one, and three without a limit | 0.7, 0.6 | 1.1, 1.1 |

A lone depot relays nothing, so the fourth row's wait gains nothing. That is left as it is.
