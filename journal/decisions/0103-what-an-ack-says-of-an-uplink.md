# What an Ack says of an uplink

## The problem

A node's share of the relaying follows its uplink, which nobody tells it. With the true capacities given to it, the simulator
had 16% of widely drawn fleets late, against 25 to 28% with estimates. So the estimate is the largest single cause that is known.

## Options

| option | result |
| --- | --- |
| Each Ack gives one rate: the bytes ahead of the piece, over the time it took | Noise passed for a slow line, and a sample inside the noise for a fast one |
| Ignore a sample that is in doubt, or take it to confirm the estimate | Overloaded relays kept their estimate, and herd broke down |
| A ceiling from the standing queue | No gain |
| Spreading a "typical uplink" by gossip | One wild sample spoilt it for a whole region |
| **Each Ack gives a range, and the sample is the point in it that is nearest to the estimate** (665d656) | Simulated herd came back to a p99 of 300 to 500 ms. Kept |

## Wrong guesses

- **Clocks do not drift in ten seconds.** Drift passed for a longer route, was taken off the time, and inflated the capacity.
- **The bytes ahead are known.** They come from a model that drains at the estimated rate, so a low estimate gave a sample of 500 Mbit/s on
  a line of 10. A sample from the stream may now at most double the estimate.
- **Samples come soon enough.** When an uplink is cut to a twentieth, Acks stop, so the estimate stays high, and the node draws more children.
  A relay whose children all owe it an Ack now adds that time to the lag that it offers.
- **Any neighbor will do for a filler.** Fillers on a thin, long link delayed the stream. Only small ones go there.

A child that is itself slow still lowers its parent's estimate, since only half of what its other parents meet is taken off.
