# Pauses that added up

## Problem

A change of the cores may pause commits for 100 ms. [On real machines](0161-changing-the-cores.md) the leader's removal took 107 ms, and stopping a western core 134 ms.
The simulator had shown 36 ms, so the machines were the first suspect. That was wrong. Its test took the time in which no core at all decided anything, and a client hears only one.
Taken core by core, the same test gave 95 ms.

## Causes

1. The slots behind a change wait for one more round of votes. A removal has three changes and a handover, and each began as soon as the last was applied. The handover then voided the votes that those slots were waiting for.
2. A new leader proposes no slot again that it has applied. Cores that had not counted the old ballot's last votes had to ask for those decisions, a round trip later.
3. A client that leaves a core withdraws from it, and hears no more of the commands that it has under way there. It waits until the next core has committed them again. From the west through the centre that is
   about the 134 ms, though that run was not traced.

## Choice

While a core is leaving, the leader takes no step and does not hand over until the slots that were held up are decided. Setting a core aside and bringing it back do not wait, since [their speed bounds an outage](0184-one-quorum-struck-out.md).
A new leader sends its last decisions unasked.

The longest time without a decision at any one core, simulated with round trips of 30, 40 and 70 ms, in 20 runs each:

| | before | spaced | and decisions sent |
| --- | --- | --- | --- |
| The leader is removed | 42 to 100 ms, 7 runs over 85 | 35 to 93 ms, 1 over 40 | 34 to 39 ms |
| Another core is removed | 30 to 57 ms | 30 to 36 ms | not run |
| The leader is stopped | not run | 33 to 103 ms, 2 over 40 | 33 to 37 ms |

`BenchmarkPause` has real cores and clients on shaped loopback links. In 10 removals of the leader on 2 shared processors, the eastern client's longest pause fell from 101 to 62 ms, and the western one's from 93 to 47 ms.

## What is left

- The third cause. In the same 10 removals the central client twice waited 95 and 100 ms. A traced case of 103 ms was its move from the leader to the east. A core could go on answering what it has already put into batches.
- A leader that dies without notice leaves some core without a decision for 52 to 118 ms. Neither change alters that. In the one run that was traced, the election ended after 50 ms, and the far cores then voted late.
