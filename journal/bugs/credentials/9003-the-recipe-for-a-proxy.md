# The recipe for a proxy showed its password

**Found** by a review (N22, N52). The manual put `HTTPS_PROXY` in a unit's `Environment=`, which systemd shows to every user. Its `NO_PROXY` was a network, and the
library matches those only against numbers, so it exempted none of the manual's own nodes.

**Fix.** The variables go in a file of root's, which `EnvironmentFile=` names. The example has host names. The page also says that the variables in lower case come first.

**Tests.** `TestTheGuidePutsNoPasswordInAUnit`, and `TestTheGuidesNoProxyExemptsNodesAsTheGuideNamesThem`, which gives the page's line to the library. No real systemd has run the recipe.

**Beside it,** the cores' pods had no `/tmp`, so what stalled readers had not taken stayed in memory. They have one now: `TestEveryPodHasAFolderForTemporaryFiles`.
