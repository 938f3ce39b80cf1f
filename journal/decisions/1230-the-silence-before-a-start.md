# The silence before a depot's start

## Problem

In [entry 1190](1190-who-was-late.md), the core that gets a process's first report records the silence before it, at once and by its own roster. That was wrong in three ways.

| fault | truth | listed |
| --- | --- | --- |
| A core returns with an old roster, and depots have restarted since | 6 s | 32 s for 3 of 3 real depots, and copied to every core |
| A depot hangs, and is killed and started again | 6.5 s | 1 of 5 real depots. The others dialed another core, whose roster still had them at the first |
| Restarts of 1.9 s, in virtual time | on time | up to 4.3 s, since a silence counts from the last report |

## Choices

| option | verdict |
| --- | --- |
| Take a read index before judging, one for all arrivals of a round | Built. It ends the first, writes nothing, and delays an entry by up to 2 s |
| The new core tells the former of the start, with its copy of the hour | Built. It ends the second: the former core has the last word |
| Count a silence only if it is 2 s more than the time between reports | Built. It ends the third, and one of under 5 s may be missed |
| Hold the new core's claim back until the former has recorded the departure | Not built. That takes 8 s after a power cut, and `await` relies on the claim |
| Put each process's start in the roster | Not built. A former core that looks late cannot tell whether a third came in between |

## Left open

A depot that restarts while its core hangs counts as silent since that hang began: 6 s for a restart of 0.3 s. Only its last process knew better, and it turns to another core after 8 s.
