# Recipes that were run twice (K107)

**Found by** two independent testers of the operator's tools. The restore recipe, run again, moved the first restore's files over the log that it had set aside, which was the only copy of what followed the backup. A second try at the upgrade linked new segments beside the `meta` of the first try, and its way back broke the cluster.

**Cause.** Each recipe used a fixed folder, and the shell went on after `mkdir` or `ln` had failed. The restore's script had begun to pass, but only because the segments' names happened to differ.

**Fix.** Files are set aside in a new folder each time, and the lines are joined by `&&`. The upgrade refuses a `before-upgrade` that exists, and both ways back end by renaming it.

**Test.** `TestRecipesThatAreRunAgainDestroyNoLog` runs the guide's own blocks.
