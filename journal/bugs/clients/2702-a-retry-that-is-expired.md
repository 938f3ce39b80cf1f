# A retry that is expired (O1)

**Found** by a model's reading of the audit's changes ([980](../../measurements/0980-a-reading-of-the-changed-tests.md)). v0.3.0 answered any of a
client's latest 8,192 commands with its index. Now a core whose cache lacks it searches the log, and gives up at a trim or after 1 GiB.

**Open.** Two fixes were weighed, and neither was built.

- Only the checkpoint outlasts a trim. With all indexes and digests it was 125 MB for 1,500 clients, which defeated the
  retention ([920](../../decisions/0920-named-sessions.md)). The client's last command alone would fit, but would not serve one that has several open.
- A search without a bound can read terabytes. A holder has one search at a time, so its other clients' retries would wait behind
  that, just after a restart. A true *expired* would become a hang.

**Left to try,** in a new format: a table that keeps the indexes from each client's `Acknowledged` on. Blocks would have to carry that number.

**Tests.** `TestARepeatOfATrimmedCommandGetsItsIndex` and `TestARepeatIsFoundHoweverMuchOfTheStreamHasFollowed`, both marked.
