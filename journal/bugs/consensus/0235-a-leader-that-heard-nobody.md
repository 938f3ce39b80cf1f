# A leader that nobody could reach stopped the time (K134)

**Found by** an independent tester of agreement.

**How it showed.** A firewall dropped all that went to the leader. On a quiet stream the others kept it, no block was cut, and no lease expired.

**Cause.** The leader waited for its last empty block to be decided. The others heard it and held no batch, so none had a complaint.

**Fix.** A core that hears a majority complains once the leader has said for a while that it hears none. It costs nothing.

**Test.** `TestTimeGoesOnIfNobodyCanReachTheLeader`.

**Wrong guess.** The tester's script had begun to pass, so the bug looked fixed. In the simulator the time still stood still.
