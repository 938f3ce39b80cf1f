# `restore --epoch` restored another history than it named

A tester gave `restore` the flag with which `export` reads an undone history. It exited 0, and had restored the newest.

**Cause.** In the first release that flag numbered the new epoch. It has since been accepted and ignored, so that those scripts still run.

**Fix.** It is refused if it names a history of the archive other than the one that would be restored, and the error names `--of-epoch`. Any other number is still ignored.
To take it for `--of-epoch` would have let an old script choose a history by accident.

**Test.** `TestRestoreRefusesAnEpochThatIsGivenAsToExport`.
