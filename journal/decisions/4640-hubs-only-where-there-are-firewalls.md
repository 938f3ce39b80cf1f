# Hubs only where there are firewalls

An independent test, by a model, of the design in journals 4350 and 4351, and what it changed. That design is whole in commit
5d3ea837. Those entries' figures are of that commit.

**Problem.** It made fleets without firewalls worse. A crowd that restarts on busy hosts put its cores 1,852 ms behind,
where 500 is the limit. Every receiver began as one that cannot be dialed: until its call back came it kept seven links,
avoided the cores, and did not call again for a minute where it had lost a link. On busy hosts that is the whole start. Every
simulated run was also drawn anew, so that a strict test had been given another seed, and six marks had moved.

**Invariant.** While no node has cause to think that somebody cannot be dialed, gossip does exactly what it did in v0.5.0.

## Choice

- A node asks for a call back only if nobody has called it, and either most of its own calls to receivers have failed 2 s
  after its first link, or a neighbor has guests. It acts as a guest only once that call has failed to come.
- All that makes a hub needs a guest: links by processors, shares, spacing, long trains, parked feeds.
- Beside a guest, a node passes on only its links and what it has dialed itself, and gives hearsay one call. So the private
  addresses of the first seconds die out. The newcomers of journal 4351 are no longer needed, and are gone.
- A Status leaves out the new fields while they are zero.

The first 100 chaos seeds now print the same line as before the design. The crowd's test passes, and all seeds,
marks and `shareALine` are as they were.

**Cost.** A firm's fleet that starts all at once behaves as in v0.5.0 for about 5 s. Each node makes 27 dials for that, where the design made
under 15. Sixteen are one round of calls that fail. The two new tests of hubs therefore bound the start at 32 dials, and what follows at 2 (one is the next call back),
or 3 with a hub's death. A private address is passed on until its node is in doubt, which beside a hub is one round trip and a pulse.

## What failed

- **Parked feeds on every node,** with the rest as above. 8 of 300 ordinary draws were late, against 10 before, so it is probably no worse.
  But it changed 6 of 8 chaos runs, and one of the six seeds of `TestMostOfARegionReturnsAndNobodyIsLate` was then 3.5 s late. I did not find
  out whether that is the order of serving, or a frail fleet. So `serve.go` has both ways. Whoever shows the former's rate of late seeds to be no higher
  can delete `serveAll`.
- **Doubt at the first failed call.** A node that restarts calls dead addresses, which refuse at once. It doubted itself in 3 of 8 wide draws.
- **Calls while the call back is awaited** made 43 dials of the 27.
- **A hub by its share alone.** A forced share made hubs in 14 of 100 chaos runs.

## Left

- A depot that a neighbor in its own private network has called counts as reached for good, and is treated as in v0.5.0.
- A receiver that can be dialed, and asks only nodes of v0.5.0 for the call, counts as a guest until somebody calls it.
- Drawn firms are late about as often as before: 14 against 15 of the first 60. Draws 2 and 22 are newly late. In draw 2, 288 depots look for hubs at one moment, and
  the cores behind a link of 2.6 Mbit/s fall 1.4 s behind. It has a marked test. `hubs.yaml` for 30 s has a p99 of 84 ms against 99, 2.0 copies from a core against 7.8, and 40 dials against 234.
- In `bench/hub` on a busy machine, the last of 300 depots followed an empty log after 4 to 9 s, and once in 13 runs not within 10 s. For 2.5 s the hub has no guest, and so 144 links.
  Then a few depots have their link but start late. With a hub of v0.5.0 and 120 depots they do too. The cause is not found.

## What held

Three real cores, two hubs and 30 depots, all new and in four mixes with v0.5.0, while one hub was paused for 4 s and each was killed. Every depot delivered the
same 3,001 commands, within 0.22 s.
