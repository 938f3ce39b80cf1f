# Quiet clients were slow to leave a failed region

An independent test by a model of [few links](../../decisions/5800-links-follow-what-a-client-sends.md) and of
[handshakes in turns](../../decisions/5801-handshakes-take-turns.md). Sixty quiet clients of this library and sixty of v0.5.0's used
the same seven real cores through the same faults. The machine's load was 100 to 400, and each figure is of one run. Nothing was
lost, doubled or reordered.

| the worst quiet submit, ms | v0.5.0, in the two runs | before | mended |
| --- | --- | --- | --- |
| Three cores lose their network | 389, 442 | 3970 | 810 |
| Three hang | 346, 360 | 1907 | 834 |
| Three are cut off from the others | 581, 983 | 1278 | 1018 |
| The client loses its way to five | 239, 402 | 4665 | 4716 |

**A late timer restarted the wait.** A link counted as dead after 250 ms of silence since the client's last stall, and a timer that
was 5 ms late counted as a stall. On a busy machine that wait began again and again. It had been harmless while a client had links to
all cores. Now only a stall of half that wait restarts it. The model had punctual timers, so it could not show this.

**Cores were tried one by one,** after waits of 250 and 500 ms, and the third nearest is in the same region as the other two. A client
whose commands have nowhere to go now goes to four links at once, of which three failures leave one. In the model that takes the worst
wait from 1.25 s to under 0.9. It may cost in a crowd: 3,000 clients took 25.1 and 27.2 s to get in, against 26.6 and 21.5.

**Left:** with four cores or more silent, the limit on unanswered dials makes a client wait for their timeouts. That limit is what
ended the collapse of 10,000 clients. To probe again while stranded would tell a lost way from a crowded core; it was not built.

## Found beside it

- **An outage behind a load balancer passed for a full core.** Any handshake that was cut after 100 ms counted as a refusal. Behind a
  balancer that hung up after 150 ms for 25 s, eight submits ended 2.6 to 11.5 s after the core's return, and v0.5.0's within 0.8 s.
  A node that drops a handshake from its queue now lets TLS send an alert, and only that counts: 1.1 s at most.
- **A hub rested between handshakes,** although it has no votes to protect and its callers get nothing until they are in. On two
  processors, 400 handshakes at once took 1.1 to 1.7 s, against v0.5.0's 0.3 to 0.4. Without rests and on all processors they took
  0.5 to 0.7 s, at a higher load. Paused callers, thin lines and 3,000 port checks held up nobody for long in any of these.
- **Probes ignored `HTTPS_PROXY`.** Behind a proxy they went straight to the firewall for ever, and the client had no distances.

## Not changed

Through a pause and a crash of the leader, with 64 clients that send 600 commands a second in all, the p99 of the second after was
74, 50 and 56 ms before these mends, against 29, 44 and 31 at 3eb4d5a0. With six busy clients no difference showed: 34, 105 and 66 against 40, 30 and 315.
A guess is that quiet clients then dial for a new standby, on the three processors that they shared with the cores.

`TestStatusShowsNoRevokedMachineAsACore` fails every time if both honest cores pause for the 1.5 s that `status` has. It then reaches
only the thief, which is a documented limit. 2,400 calls without a pause were all right.
