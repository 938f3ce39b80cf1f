# A blank snapshot and a running replica

An independent tester of applications published `{}` over a good snapshot. A replica that had a state, and was trimmed past, did not fall back: it answered one `Read` from
an empty state, and then ended.

Only the state can tell whether `{}` is how it writes itself, so it is restored first and judged afterwards. That left nothing to go back to. The replica now keeps
the state's bytes in memory for such a try, and puts them back. And a restore that fails for good ends the replica before it lets any reader in, as a failed `Apply` does.

Tests: `TestAReplicaWithAStateFallsBackFromABlankSnapshot`, `TestNobodyReadsWhatAFailedRestoreHasLeft`.
