# Four slips that committed the wrong commands

**Found** by testers, the first by reading.

| slip | cause | now | test |
| --- | --- | --- | --- |
| After a command over 1 MiB, a Python session gave its number to the next, so a rerun skipped one | The size was checked before the session was marked as failed | The session stops, as in Go | `TestPythonSessionGivesTheNumberOfAnOversizeCommandToNoOther` |
| `session:` with no value in `--config` submitted without one, so a rerun committed twice. Likewise `epoch`, `proof`, `sha256`, `until-index`, `worker`, `key` and `register` | An empty value meant "not given" | It is an error for the commands that have the flag. A node's settings, which the environment may leave empty too, are as before | `TestAKeyWithoutAValueDropsNoGuard` |
| `submit - < file` committed "-" | `publish` reads standard input so, and `submit` did not know the dash | It is refused, unless `--` is before it | `TestSubmitTakesADashForACommandOnlyWhenToldTo` |
| A last line of spaces became a command | Only an empty line was blank | Spaces and tabs are blank too. Between commands such a line is still one | `TestLinesOfSpacesAfterTheLastCommandAreBlank` |

A list of the keys that are guards would miss the next one, so the rule names those that are not.

**Cost.** A file with such an empty key is refused, and says why. A last command of only spaces must be an argument, or come with `--json`.

`TestBlankLinesAtTheEndAreNoCommands` had one row that expected the line of spaces as a command. It now expects none.
