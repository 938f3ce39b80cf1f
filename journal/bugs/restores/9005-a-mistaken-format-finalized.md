# A mistaken `format` finalized an upgrade

**Found** by a tester (N31). A core that had begun on an empty folder was formatted during a roll. Its draft joined, as one that is late for a founding may, and put format 7 in force. The older cores exited.

**Cause.** A log without commands took the format of the release that had made it for the cluster's first. That holds only for the logs that the cluster was founded from.

**Fix.** Only a founder's log sets the first format. The bootstrap record says who those are, so it also holds after a restart.

**Rejected:** to propose the newer format only while the log has no block of format 6. In a new cluster, a core on an empty folder may propose format 6 first, and the cluster would stay there.

**Left.** The folder has the new version, so to go back with that core, empty it.

**Test.** `TestAMistakenFormatFinalizesNothing`. **Cost:** none.
