# Leftover cores drew an empty core into an undone history

**Found by** an independent tester of this round's fixes. Three cores grew to seven, and were restored without the four. Those returned, and were ousted. A founder that then got a new disk joined them.

| cause | fix | test |
| --- | --- | --- |
| An empty log joined the first majority of the list that it was told | On the word of added cores alone, it first listens for a second, and does not join once it has heard of a later epoch | `TestAnEmptyCoreListensBeforeItFollowsAddedCores`, `TestLeftoversThatAreAMajorityDrawNoEmptyCoreIn` |
| Ousted cores counted for that majority | Their statuses say so, until all their rivals are empty | `TestAnEmptyCoreEndsAnOustingOnlyIfItWasAllOfTheLaterHistory` |
| If the undone list lacked the other founders, the empty core never heard those, and the undone history went on with it | Cores with a quorum tell the founders' list too, to a core that they do not hear | `TestAnEmptyCoreIsToldTheFoundersListIfAnUndoneOneLacksThem` |
| The server took two lists of one generation for the same, and would have kept the wrong links | It compares the lists | None of its own; found by reading |

A founder's word needs no wait, since every founding has met the founders that are still seated.

**Cost.** An empty core that hears no founder joins a second later. If it has heard a core that is left from a restore that was taken back, it waits until that is stopped and it is restarted.
A status has one more flag, and a core that is down is sent the list 20 times a second also if that has never changed.
