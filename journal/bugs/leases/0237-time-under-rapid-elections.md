# No lease expired under rapid elections, or after a jump of the clocks (K16)

**Found by** reading, and shown by two independent testers. No leader lasted until its first idle block, and leases followed the wall clocks.

It was already fixed. A new leader proposes a block at once, and lease time is the sum of steps on monotonic clocks. The simulator restarts leaders and
makes all wall clocks jump, and requires that lease time keeps pace. `TestLeaseTimeIgnoresAJumpOfAllClocks` does the latter on real cores.
