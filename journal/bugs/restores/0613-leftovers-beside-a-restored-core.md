# Leftover cores went on beside a restored core that lacked a quorum

**Found by** an independent tester of the fixes in entries 541 and 542.

**How it showed.** Three cores grew to seven, and were restored without the four. Later two of the three were down, and the four started. They talked to the third for 10 s, and acknowledged a command that was lost when the others returned.

**Cause.** Only a later history with a quorum ousted a core. That was meant for one core that is left from a restore that was taken back.

**Fix.** A core that the later list lacks takes any founded core's word. The founding never met it, so its own log proves no taking back. A core that is in that list still needs a quorum.

**Cost.** Such a leftover now stops the added cores, until it starts empty. That loses nothing.

**Test.** `TestOneCoreOfALaterHistoryOustsThoseThatItsFoundingPassedBy`.

The same tester found the advice for a mistaken restore wrong where the ousted cores are a minority: emptying the others then leaves too few logs. Status and the guide now advise a restore of an ousted core's backup, which always works.
