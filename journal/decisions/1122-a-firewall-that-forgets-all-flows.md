# A firewall that forgets all flows

Commits paused for 2,044 and 2,052 ms when every open connection went deaf at once, while new ones worked.

The cores were the first suspect, but a cluster of one showed the same 2.02 to 2.04 s in virtual time. Cores replace a stuck connection after 1 s. A client leaves a silent core as soon as another answers,
but with all of them silent it had no evidence, and waited for the 2 s after which it drops a connection.

To lower that to 1 s would have 1,000 clients make 7,000 handshakes and send everything again, just when the cores stall from overload. So a client gives up one idle connection, once in each silence.
If the new one answers, that is the evidence which the failover already acts on.

| cores | before | after |
| --- | --- | --- |
| 1 | 2,024 to 2,035 ms | 1,018 to 1,026 ms |
| 3 | 2,020 to 2,023 ms | 1,046 to 1,058 ms |
| 7 | 2,016 to 2,019 ms | 1,048 to 1,056 ms |

Those are three faults each, in virtual time. Test: `TestCommitsGoOnWithinThePromiseWhenAFirewallForgetsAllFlows`.
