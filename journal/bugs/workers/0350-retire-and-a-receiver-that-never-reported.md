# `retire`, and a receiver that had never reported (K71)

**Found by** CI, where `TestStatusNamesADepotThatMissedTheUpgrade` failed once, after it had passed many times.

**How it showed.** `tidewater retire` exited 1 with "none of 1 cores made the change, which takes a majority of them", just after a lone core had recovered.
Six copies of the test on two processors failed in 6 runs of about 90.

**Cause.** The first guess was the election, since the message spoke of a majority and the core's log showed one. It was wrong: a motion waits for a leader. The test printed only
standard error, and the core's answer was on standard output: `"receiver-1" is not in the roster`. `dev` calls a receiver ready once it hears the cores, which can be before its first
report, and the test had killed it in between. So there were two faults. The test assumed an entry that nothing had made. And `retire` and `expect` gave one cause for every
failure, which was false for a refusal, and claimed too much after a timeout, when the change may still be made.

**Fix.** They give the cores' reason if all refused, and otherwise say that the outcome is not known. The test puts both receivers on the roster with `expect`, and keeps every assertion.
A failed command's standard output is now in a test's message.

**Tests.** `TestRetireSaysWhatIsKnownOfAChangeThatFailed` fails without the fix. `TestOperatorsCommandsRideOutTheLeadersDeath` runs five commands just after a start, with the leader killed.
It passed before too.

**The same mistake** was in `TestTheRosterAndItsTimesOutlastAllCores`, which began to fail once a founding took a second longer. It retired a subscription as soon as status showed it. The first guess, that only
the killed core had heard of it, was wrong: with `--dir`, status asks the receiver itself, up to 2 s before its next report. The test now waits until the names are in the roster.
