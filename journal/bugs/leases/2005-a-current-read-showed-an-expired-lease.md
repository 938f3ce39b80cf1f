# A current read showed an expired lease (W31)

**Found by** an independent test of the clients, by a model.

**How it showed.** A lease ended in a quiet stream. 15 s later, new replicas showed it as held after `Sync`.

**Cause.** A lease ends by lease time or by a restore, and both come in blocks without commands. `Sync` waited for the
index alone.

**Fix.** A read index also has the lease time and the count of restores of the answering core's last block, and `Sync`
waits for those. That core has applied every slot that was decided before the call, so nobody had seen a later block.

**Test.** `TestACurrentReadShowsNoLeaseThatAnotherSawEnd`.

**Cost.** `Sync` may wait for an idle block that is on its way. A core or a receiver of v0.4.0 leaves the two fields
out, so the fix holds once those are upgraded.
