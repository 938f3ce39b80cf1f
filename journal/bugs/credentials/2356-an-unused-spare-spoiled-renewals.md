# An unused spare spoiled its core's renewals

**Found by** an independent test of the cores' list, by a model. A core returned after `cores replace`, and the spare never started. `renew` then left the running machine out.
`issue --renew` made a file for the spare, with which the core did not come back.

**Cause.** The folder had one file for each name, and took the latest for the one in use.

**Fix.** `cores replace` keeps the former file under `machines/`. `renew` extends each that is not revoked. That revives nothing, since a spare's revocation voids renewals too.
`issue --renew` asks at the spare's address and at `--cores`, and makes the key for the machine that answers. If none does, and the former one is not known to be revoked, it refuses.
A replacement that v0.4.0 has prepared left no former file, and is still taken to have started.

**Test.** `TestARenewalAfterAnUnusedSpareFitsTheRunningCore`. It now runs a node, since the folder alone cannot know.

**Cost.** The first new key after a replacement needs a node in reach.

## What an independent test of this, by a model, found

| bug | fix |
| --- | --- |
| A spare that started later did not revoke the former machine's new key | That key is dated just after the old one, and so before the spare's revocation |
| `found` lacked the running machine's renewal | It reads `machines/` too |
| Without a spare's file, `issue --renew` made one that stopped the core | It refuses |

The same test shows all three.

A test of this fix, by a model, found that `revoke --keep-latest` then left the unused spare's file valid, since that is dated later. It now refuses.
