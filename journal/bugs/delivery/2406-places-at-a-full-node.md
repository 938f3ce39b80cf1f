# A large fleet behind NAT was late (D10)

**Found by** a model, in the simulator. Of 1,000 receivers 100 can be dialed, and the 80 busiest die. Some of the rest waited up to 4.6 s.

**Cause.** [An earlier trial](../../decisions/1350-nat-liars-and-a-short-host.md) had traced it. The few nodes that can be dialed have all their links taken, many by neighbors that want nothing, and turn away those that have no parent.

**Fix.** A caller displaces the oldest idle link of a full node. Beyond the lasting places, children that take all four lanes there stay first. These are that trial's two rules about places, alone.
Its word on who can be dialed was left out: it changes the list of contacts on the wire, and was not needed. So calls to nodes behind NAT still hang until they time out.

Five seeds had worst waits of 0.8, 0.9, 1.0, 1.5 and 1.7 s. That is few runs, and little to spare. The busiest core sent over 110 copies of that thin stream.

**Tests.** `TestALargeFleetThatFewCanDialIsOnTime`, and each rule by hand in membership/places_test.go.
