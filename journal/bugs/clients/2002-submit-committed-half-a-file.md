# `submit` committed half a file (W25)

**Found by** an independent test of the clients, by a model.

**How it showed.** The third command of a file was one byte over 1 MiB. The first two were committed, so the mended file
doubled them.

**Cause.** The check ahead left sizes to the scanner's buffer, which has room for a line end, and with `--json` for 2
MiB.

**Fix.** It calls `submit.CheckCommand`, as the client does when it sends.

**Test.** `TestAFileWithACommandThatIsJustTooLargeIsRefusedWhole`.
