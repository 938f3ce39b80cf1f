# A removed core got valid files

An independent test of the cores' list, by a model, suspected that `cores replace` on a removed core issued working credentials. It did,
since the folder could not tell a removal from a theft. It now finds the [ending](2653-no-later-step-undoes-a-revocation.md), and
refuses until the name is issued again. A removal by v0.4.0 has left none.

An independent test of the operator's tools, by a model, found that a refused `cores add` did the same, with a seat that no list had.
A later restore then never founded. The file is written before the cores are asked, and was taken back only with `--request`. Now a refusal
puts back the earlier file and its record.

**Test.** `TestRefusedChangesOfTheCoresLeaveTheAuthorityAsItWas`.
