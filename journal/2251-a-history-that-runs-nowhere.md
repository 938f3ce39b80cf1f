# A history that runs nowhere (H25)

**Found** by independent tests of the operator's tools, by models.

- A cluster had grown from one core to three. Its founder was formatted by mistake while the others were down. They returned,
  and stopped for good.
- An operator restored, went back to v0.3.0, and later upgraded again. A receiver still had that restore's word, and stopped all cores.

**Cause.** Any later word ended a core. But in neither case had the authority signed anything against the history that it ended.

**Fix.** In these two cases a core *disputes* the word (`paxos/dispute.go`). It takes no part in agreement and serves nobody, but stores
no end. Once every core of its list has said since that it is empty or in this history, it signs an *appeal*: its history takes
the other's place in the order. That spreads like any history, so receivers and clients come back by themselves. A manifest that
is signed later is above both.

**Weighed.**

| option | why not |
| --- | --- |
| Rank a grown history above a format | Two forgotten cores of a wiped trial would end the real cluster |
| Ignore the word | Both histories would acknowledge commands, which is L1. Receivers would stay with the dead one |
| Compare epochs if one rank is 0 | The order gets cycles, and nothing tells the receivers |
| Have the operator sign again | It needs the authority for an upgrade, and nobody would know why |

An appeal is a new kind of PEM block, which v0.4.0 skips, so it needs no format. A receiver of v0.4.0 stays with the dead history until it is upgraded.

**Wrong guess.** That an empty core's status could be dated by its echo, as a peer's is. It drops the statuses of an epoch that it has not joined, so it
echoes nothing. It now counts once it is still heard 2 s after the word.

A second reading, by a model, found that an appeal named its place by a bare rank. A stolen core could so have outranked every later restore. It now carries that place's manifest.

An independent test then broke "the other runs nowhere". A format was meant, and had cores added. When its founder lost its disk, the forgotten cores of the earlier history
appealed and ended it. With the founder's credentials running twice, both appealed in turn without end. So a word that an added core has signed now ends the earlier history, as in
v0.4.0, and counts above an appeal. And no appeal over a format is disputed. That test also added up founders that had been empty at different times, so an empty
core now counts only while it is heard. It left one thing: a receiver of v0.4.0 keeps the overruled word, and ends the cores if those are rolled back, as it would have at once.

**Tests.** `core/dispute_test.go`, and `TestAnAppealTakesACoreAndYieldsToALaterHistory`. The marked test wanted the added cores ready beside the
formatted founder, which would be two live histories. Its successor wants them to wait, and then to serve every command.

**Cost.** Commits pause from such a word until all cores have answered. The word is stored within 250 ms, in `dispute.pem`. At first it was not, so cores that
restarted while the founder was down went on. The second case goes by the epochs' clocks.
