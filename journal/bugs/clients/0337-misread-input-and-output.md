# Misread input and output

K20, found by an independent check of the release. `submit` committed a UTF-16 file as garbage, `tail` printed two commands alike, and `bench` committed junk without asking.

**Cause.** Input was taken as bytes, a backslash was not escaped, and nothing asked.

**Fix.** Marked UTF-16 is decoded, `tail` escapes without ambiguity, and `bench` asks. A tester of applications showed that unmarked UTF-16 still passes unless a line begins with ASCII. Such a file can be valid binary input too, which must go as it is: `ff 00 0a 00` is both. So the documents now say which files are refused, and nothing more was changed.

**Test.** `TestLinesAreReadAsSavedOrRefused`, `TestTailPrintsNoTwoCommandsAlike`, `TestBenchLeavesARealClusterAloneUnlessTold`.
