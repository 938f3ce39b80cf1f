# What submit commits

K116, found by an independent tester of the clients. `submit` committed "close depot 1" for "close depot 17" when its input broke, and at Ctrl-C. It rewrote arguments that are not UTF-8. With its output read slowly, it went on after a refusal.

**Cause.** `bufio.Scanner` yields what is left at any error. Ctrl-C also ends the producer, and the end of input could beat the signal. The parser passes strings through JSON. Only the goroutine that prints stopped the input.

**Fix.** A last line without LF counts only after a clean end of input, and only if no signal follows within 250 ms, which such input now costs. A producer that dies alone cannot be told from one that has finished.
Arguments are taken as they are. The client itself refuses all that follows a refusal; stopping in `done` would have missed what was queued meanwhile. A last line also keeps a CR that no LF follows.

**Test.** `TestALineThatIsCutShortIsNotSubmitted`, `TestSubmitCommitsTheBytesThatItIsGiven`, `TestAClientCanStopAtItsFirstRefusal`.
