# Standby links shut other clients out

**Found** by a tester (N38). With three of seven cores down, 3 to 4% of a full fleet's clients got no link for as long as that lasted, while the others held idle ones.

**Cause.** A core gave its places to whoever came first, and a standby was never given up.

**Fix.** [An idle link yields](../../decisions/9601-an-idle-link-yields.md) to a client that has work and no link.

**Test.** `TestAClientWithWorkTakesThePlaceOfAnIdleLink`.
