# No unsigned answer is believed

**Problem.** A reader took a receiver's bare word until it had heard of format 6, because v0.4.0 signs nothing. A lone
hostile receiver could pose as that release. And after a way back, a strict reader had to learn from a core to be lax again.

**Decision.** Every reader demands a core's signature from its first call. `NoteFormat`, its two epochs and the learner are gone.
Nodes still send `SignedIndex.always` and the header `Tidewater-Evidence`, which make a reader of v0.5.0 strict. The header's value
was an epoch, and is now 1: any above 0 does it. A signed answer without `always` is of a cluster in format 5, where a read
index can pass undone commands, so it is refused with the advice to finalize.

**What it uncovered.** The relay's tests had run with lax readers, since their ticks have no format. With strict ones,
`TestATrueErrorEndsASubscriptionWhateverItsOtherNodesDo` failed in two cases of three: beside a receiver whose refusal had no proof, a
proved trim was held back for 60 s, as if that receiver might yet serve. v0.5.0 does the same in format 6. A node that refuses
now counts like one that is down. That gives a liar nothing, since it could always close its port.

**Also deleted.** The list of nodes of formats 1 to 4, whose dials now fail in the handshake with "another version". The check that
`renew` made for cores of v0.4.0. The recipes for going back to v0.3.0, with their tests, and the audit's upgrade in one blackout.
