# Saved files became other commands

**Found** by a tester. `submit` committed other commands, and exited 0, for eight files as ordinary tools save or join them. Two examples did likewise.

| input | now |
| --- | --- |
| CR alone, with a byte that is not UTF-8, or with a last LF | Refused |
| Two marked files joined, in UTF-8 or UTF-16 | The mark at a line's start is dropped |
| UTF-16, and then lines in an encoding of one byte | Refused. Their CRLF decodes as U+0A0D, which is no character |
| CR CR LF; CRLF without the last LF; a Ctrl-Z at the end | Dropped, in a file of CRLF |
| `Submit.java` in the C locale; `dispatch -orders` in UTF-16 | Refused |

**Cause.** Marks and line ends were judged at the start of the input only, and CR only in valid UTF-8.

A line may be any bytes, so nothing is dropped from one that has control bytes. A CR within a later line stays, as does a last CR in a file of LF.

**Cost.** A first line of text with a CR in it needs `--json`. **Tests:** `TestLinesAreReadAsSavedOrRefused`, `TestJavaReadsTheCredentials`, `TestOrdersInUTF16AreRefused`.
