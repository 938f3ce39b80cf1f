# A trail proves nothing before its first step

**Found** by a model that read the fix of [1813](1813-a-leap-over-votes.md). It guessed that no run could use the gap, since votes
are prefixes. That was wrong: a later leader can replace a core's first vote and keep its second.

**How it showed.** Staged with three cores. One had voted for command 7 in a value without a step, as formats 1 and 2 made them, and
then for a value with one. The others decided 8 and the same second value, and both lost that block. The first core took its votes
as proven by their checkpoint, and decided 7 in the place of 8.

**Cause.** A trail is 0 until the first step, so no later trail depends on the values before that. `learnFrom` looked only at the last.

**Fix.** Each value that is learned must have gone into the trail. Otherwise the core leaps, and the block is reported as lost.
No other use of a trail takes a value as decided.

**Cost.** Right votes of formats 1 and 2 no longer mend a block that is damaged on every core that cut it. Nothing tells them from
wrong ones.

**Test.** `TestATrailProvesNoVoteFromBeforeItsFirstStep`.
