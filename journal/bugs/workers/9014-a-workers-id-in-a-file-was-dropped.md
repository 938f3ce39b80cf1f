# A worker's id in a file was dropped

**Found** by a tester. Two `tail`s had `worker: gates` and `worker: yard` in their files. One ended, the other began, and `await` said yes: both had run without an id.

**Cause.** Some flags are not read from a file, since a node has a setting of the same name. `worker` and `await`'s `epoch` had that mark without that reason, and the check for unknown keys counted marked flags as known.

**Fix.** Those two are read from the file. A key that no command would take from a file is refused.

**Left.** `zone`, `name` and `timeout` mean something else to other commands, so `await` and `issue` still take them only from the command line. None of those can make a yes wrong.

**Test.** `TestNoKeyThatGuardsAnAnswerIsDropped`.
