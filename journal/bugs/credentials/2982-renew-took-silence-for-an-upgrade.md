# `renew` took silence for an upgrade

An independent test of entry [2656](2656-renewals-beside-the-last-release.md), by a model, reported a fault of `renew` while a core of v0.4.0 is down.

**The wrong guess** was that the check needs every core's answer. It was staged with the real v0.4.0, an unused spare, and a certificate that lasted 20 s:

| cores | `renew` | the core with the spare |
| --- | --- | --- |
| Two upgraded, and that core on v0.4.0 and down | Succeeds | Is renewed when it returns, also if it has expired |
| Two upgraded, and another on v0.4.0 and down | Succeeds | Is renewed |
| Three on v0.4.0, one down or all expired | Fails, and says why | Expires |
| One on v0.4.0, expired | **Succeeds** | **Stays expired** |

**Cause.** An expired core takes renewals, but tells no status. The check looked for an answer from v0.4.0, and took none for a yes.

**Fix.** It now takes an answer. `renew` asks for up to 10 s, and otherwise fails.

**Test.** `TestRenewFailsIfALoneCoreOfTheLastReleaseStaysExpiredBesideASpare`.
