# A dead depot and a doubled one cancel out (K124)

**Found by** an independent tester of access and alerts.

**How it showed.** A depot was rebuilt with another's credentials. `status --fleet` showed one silent and one duplicate receiver, and no alert fired.

**Cause.** The alert compares the processes that report with the names that are expected, and no core counted a double as troubled.

**Fix.** A core counts a receiver as troubled if another process of its name reports there too, or has since turned to another running core.

The new test then showed a second fault. A core took its claim on a name as made only when it next saw itself in the roster, a round later. Two cores with one double each could overwrite each other
in between for ever, with a motion every 2 s. A claim now counts once it is decided.

**Test.** `TestADoubledDepotCountsAsTroubled`.
