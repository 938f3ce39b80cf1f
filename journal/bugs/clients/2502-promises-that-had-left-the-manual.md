# Promises that had left the manual

An independent reading, by a model, listed promises of 2c955e5 that v0.4.0's manual no longer makes. Most still had a test
that passes, and are back in the table of guarantees, beside it. Logged refusals, and logs without a command's bytes, had
none: `TestLogsShowRefusalsAndNoCommand` is new. Its first form failed: it submitted with a receiver's credentials, which
the client refuses before any core sees them.

Four are back on a reading of the code alone: the failover after 1 s, the reserve's size, a replaced snapshot's minute, and
that `tail` replaces its file in one step.

Not back: "56 kbit/s suffices" was about publishing, which was not tried at that rate. The thresholds of a slow
disk and the list of simulated cases described code that has changed, and `vouch` is gone.
