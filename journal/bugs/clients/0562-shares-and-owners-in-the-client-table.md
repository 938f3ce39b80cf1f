# Shares and owners in the client table (K51)

**Found by** a reader of the promises.

**How it showed.** One name registered ids until another's idle client was forgotten. Any name could submit under an id of format 1.

**Cause.** The table forgot the longest idle, whoever owned them. Blocks did not record senders, so an id could not get an owner later.

**Fix.** A batch has a note for each client's commands, which goes into the block if it changes the table (see [560](0560-one-rule-for-a-resume.md)). The first note for an id without an owner gives it one.
From the log's first note on, half of the table is reserved for the owners in equal shares, and the longest idle are forgotten only beyond their owner's share. Earlier logs have no note, and replay by the old rule.
Always taking from the largest owner was rejected: the dead ids of many names would then push out one name's busy clients.

**Cost.** Two names that shared an id of v0.1.0 no longer can. An owner's clients beyond its share can still be pushed out.

**Tests.** `TestOneHolderCannotHaveAnothersClientForgotten`, `TestOneHoldersCommandsDoNotHaveAnothersClientForgotten`, `TestAnIDOfTheFirstFormatServesOneName`, `TestALogWithoutNotesReplaysAsItWasWritten`.
