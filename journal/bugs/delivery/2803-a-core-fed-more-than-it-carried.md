# A core fed more lanes than it carried (D4, D5)

**Found by** a model, in draw 701205. All figures are simulated.

**Cause.** Its cores have uplinks of 2.4 MB/s, and took them for 3.4 and 4.0. They kept 13 to 19 lanes each, whose pieces waited ever longer. The rule for laggards begins only a second behind, and is slow.

**Fix.** While most of a source's live lanes wait for a standing queue, its limit goes to what it carries. On six seeds the draw's worst wait fell from 4.7 s to 2.7 on average. **It is still late.**
Nothing changed in 36 other hard draws, and the same rule for relays gained nothing.

**A wrong first form** counted queues on the children's own lines. A fleet whose lines are 95% full then never recovered, and a returning region was slower. Two tests caught that.

**Test.** `TestASourceWhoseLiveLanesWaitFeedsNoMoreThanItCarries`.
