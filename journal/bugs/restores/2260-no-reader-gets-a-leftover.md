# No reader gets a leftover (L4)

**Found** by the project's tests (entry 910). After an upgrade to v0.4.0, commands that only a minority had kept reach no reader.

**Tried.** The core that has such commands served them to its own readers. That failed in two ways.

- It served what an operator had trimmed. In v0.2.0 a trim went to each core apart, so a core that was down missed it. Its disk then equals that of a core with a longer
  retention. `TestAReplacedCoreServesNothingThatAnEarlierReleaseTrimmed` showed a refilled core serving such commands too.
- Whether a reader got an index depended on the core that it met, which `TestALeftoverStaysUntilTheOperatorLetsItGo` forbids. A subscriber with all
  addresses still took the first core's "trimmed".

**Weighed.** To put the trim point at the leftover's start has the first fault too. And while that one core is down, every new depot would wait for it, where it now
loads a snapshot. Besides, v0.4.0 has put the point in the log, where it only rises.

**So it stays.** A majority had deleted those commands on their operator's word. Nothing more is deleted without another, status names them, and `export` prints them.
`TestNoIndexIsCalledTrimmedWhileACoreKeepsIt` stays marked.
