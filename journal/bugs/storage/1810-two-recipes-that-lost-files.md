# Two recipes that lost files

Both were **found** by an independent test of the operator's tools, by a model.

**A data folder that is a symbolic link.** The upgrade's step kept no file, and exited 0, since `find` follows no link. All
recipes now give it `-H`. Test: `TestRecipesFollowALinkToTheDataFolder`.

**Taking a restore back** went by the folder that `ends` last, which is printed in whole seconds. A tie restored 2 of 10 commands.
The guide now gives `restore` all the folders, and that chooses, as `restore/accepts_test.go` tests.
