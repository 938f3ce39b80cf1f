# After a restore, two holders got one token (K15)

**Found by** a review of the release.

**Cause.** A token was the index of its grant, and a restore hands indexes out again.

**Fix.** It was already made: [entry 129](../../decisions/0129-tokens-and-the-point-where-rules-change.md). The reproduction was run again. Both grants are at index 2, and the later has the higher token.

**Test.** `TestTokensRiseAcrossARestore`.
