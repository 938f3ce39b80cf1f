# A spare in place of a vouch (K206)

**Problem.** After a blackout a core must hear from all others. If one could not return, `vouch` declared four disks current. It asked nobody, so nothing
fenced the machine that a disk had been copied from. Entries 266 and 502 told machines and folders apart by ever more signs, and a cloned disk has them all.
It also needed rules of its own in agreement, for cores that came late: six special cases, and a bit in every branch's number.

An empty core could always answer in a blackout. What kept `vouch` alive was that the others dial only the list's address, and a move takes a majority.

## The fence

The former machine may come back sure of its disk, or never have stopped. Incarnations fence an earlier run, but two processes that recover at once can take the same number.

| option | verdict |
| --- | --- |
| The revocation alone, saved before the spare counts | The first plan, dropped on reading. A status is passed on by third cores, so the former machine's vote reaches a core that has revoked it. `revocations.pem` is outside the log and its mark. And the simulator runs none of it |
| Rank machines by when their certificates were issued, against the latest revocation | `issue --renew` with `revoke --keep-latest` would make a core doubt its disk, so a routine renewal of all cores and a restart would be a blackout |
| A new ticket, as `cores add` gives | That is a change of the list, which takes a majority |
| **A time in the spare's certificate, which ranks above any incarnation** | Chosen. It spreads in statuses and is stored in the voter, so the proof for lost disks holds word for word |

The credentials are still revoked, which stops signing and connecting. The simulator has no revocations, so it shows that agreement does not need them.

Two rules came from working through the proof. A spare that is given a disk with a good mark still recovers, since an earlier spare may have voted under that disk's incarnation.
And a spare is tied to its seat's ticket, or it would shut out a core that is later added in that place.

## The address

It is in the certificate, and travels with the fence. So spares find each other, and a restart forgets nothing. An empty log may list nobody whom it could dial, so the spare asks for the list, and whoever is asked reads its certificate.

The first idea was that the spare always puts its address in the log. But the first change freezes all addresses, and a spare at the old address has no reason to do that.
So any core proposes it whose list or configuration says otherwise, after the same comparison of configurations as an operator's first change.
At first a spare at the old address was not recorded at all. Its certificate would then have overruled every later configuration, and a restore onto other machines. So the log notes such a spare too, without an address.

## Cost

A status grows by one byte, and by about 11 and the address for each place that has had a spare. An operator needs a process for each missing core, and the authority. Neither needs a new machine: a second port will do.

## What went wrong on the way

- In virtual time the revocation and the new certificate had the same nanosecond, and the spare revoked itself. A coarse clock could do the same.
- A revoked core was told to run `issue --renew`. On a former machine that would make a second copy of the spare, so the message now says to keep it off.
- At first a disk that was brought along still counted as whole, as a way back for an operator who had replaced one core too many. An independent test replaced four of seven and gave one spare a clone.
  The four former machines then acknowledged an index again: K206 once more. Now no disk is whole on a new spare, and the way back is a restore.
- A revoked core was refused before it was told anything, so former machines that were a majority never heard of a restore. The refusal now carries the history and the core's own revocation.
- Seeds 1052 and 1805 stalled. An empty log took word of spares only from cores whose epoch it shared, and those tell their epoch only to a core that they hear. If they were spares too, it dialed their former machines for ever. A sender's own word now counts at once.
- The audit's blackout with spares hung, with only three whole disks. Two cores had been damaged earlier, and had recovered. A start that salvages a segment took the blocks of its last frame as stored, though nothing proved that sync. The power cut took them. They are now stored again, as patches.
- Four other seeds were the simulator's own mistakes. The one that looked worst, 3045, took votes that a recovery had copied for votes that were cast, because a paused former machine cut the block only afterwards.
