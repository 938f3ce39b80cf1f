# Late deliveries that are still open

A model traced these, all in the simulator. Nothing was rerun on many machines.

| row | what the traces show | tried, with no gain |
| --- | --- | --- |
| D5, regions that no round trip parts | Draw 810799 has 9.5 ms inside its regions and 11 between them | A border at the parents that meet a queue |
| D5 and D8, commands of 1 MiB | Cores take on lanes in a thin stream. At the first large command they seem silent, and their children leave for relays that lack it too (800928). A core's estimate then falls, once fiftyfold (801723) | A floor of four lanes for a core; no shedding in a burst's first half second; no move in mid-block to one that lacks the piece; no estimate from a core's jam |
| D4, thin streams on short hosts | A throttled relay falls behind under a sound parent (810626). Orphans' requests time out (810053) | Floors for the window by the lane's rate; a longer wait for a second request; no trains from an orphan; more credit for a late track |
| D1 | Late on 1 of 18 seeds, by 0.2 s | [A core's limit](2803-a-core-fed-more-than-it-carried.md) for relays too |
| D14, D15 | Children go from one narrowed relay to the next, since one with a single child keeps its estimate | See [2805](2805-acks-behind-a-jammed-uplink.md), where two steps did gain |
| D16 | Late on 2 of 6 seeds, by up to 0.2 s. Not traced | Nothing |
| D6 | At 95%, six seeds took 32 to 49 s, as before. Not traced | Nothing |
| D9, D13 | Not run | Nothing |

**The marked tests** were drawn anew, so some have other seeds. Draw 182 is no longer late, so draw 800928 shows the large commands.
