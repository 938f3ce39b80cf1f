# A dispatch system from the manual, and the view under faults

The dispatch system was written in Python over JSON, from the manual and the .proto files alone, and called only its receivers. Then the view's
code was read, and tried with real processes. All ran on five processors of a machine with a load of over 100, and each figure is one run.
No answer was wrong.

## Finds

| what happened | cause | now |
|---|---|---|
| 23 of 60 `list` at once failed midway | A receiver serves 32 pages at once, and the client took a refused later page for the listing's end | It asks again. `TestAListingWaitsForAReceiverThatHasTooManyCalls` |
| A publisher with more prefixes than the newest snapshot did not replace it | An index has one snapshot. In a quiet stream the publisher then waited a whole period, 10 minutes by default, and so did each new view | It looks every 2 s, and still needs one command. `TestAWiderPublisherReplacesASnapshotAfterTheNextCommand` |
| The three example clients ended on `ABORTED`, which a cut-off receiver gives after 60 s | They repeated only `UNAVAILABLE`. So they could report a refusal while an earlier attempt was unknown | They repeat it. Shown with a stand-in receiver |
| depot.py ended if its receiver restarted or was busy during a listing | It handled neither `ABORTED` nor `RESOURCE_EXHAUSTED` | It lists again, or waits. Shown with a stand-in receiver |
| 100 calls of `Get` at once took a receiver to 324 MiB with 1 MiB each, and to 664 MiB with 3 MiB | Only the number of calls is bounded | A known issue. A plain budget of bytes would let eight stalled callers block all large answers |

The manual did not say that no prefix can be added after a trim, how `list` escapes, or that a receiver serves `Await` only with `--submit-as`.
It sent an operator to `status` for a view that refuses, which says "All is well" without `--fleet`. It had gRPC submit only to the cores' name.

Left as they are: `--latest` turns bytes that are not UTF-8 into U+FFFD. A view whose folder is deleted while it runs refuses until a restart.

## What held

- **Races.** Five cores and three receivers had 21 kills and pauses in 40 s, three of them of a majority. Nine dispatchers raced for 266 routes, and
  each had one winner, the one that was told so. Three more rotated three keys at a time. None of 3,566 current reads was behind an acknowledged group, or showed part of one.
- **A session,** killed after each fault and started at any receiver, committed 412 commands once and in order. depot.py, started late and killed, equalled the log, and `await` said yes.
  A reader read everything, and could neither submit nor name a subscription.
- **Histories.** Views that ran, were paused or were stopped gave the right answer after a blackout with old disks, and after two restores.
  So did a view that a trim had passed, and a new one that loaded a snapshot. On cores of v0.5.0 a view was built, published and loaded, and a condition on its position won after `finalize`.
- **Damage.** 20 flipped bits, zeroed pages and removed markers, over logs, manifests, options and a table, each ended in the right listing within 3 s.
  On a full disk the view refused, at its first start and later, and went on once there was room. `Read` was served meanwhile.
- **Keys** with NUL, tabs, line feeds, U+10FFFF or 255 bytes, and prefixes of each other, were each listed once in pages of one. Prefixes such as `007` and `no` stay text in YAML.
- **Size.** With folders in memory, a view took 2 million commands of 1 KB over a million keys, at 39,900 a second, in 290 MiB. Listing them took it to **304 MiB**, of which 43 are the
  program's pages. A current `Get` under that load took 0.15 s at the median, 0.62 s at p99 and 11.8 s at worst. A new view loaded their snapshot of 1.1 GB in 238 MiB, after a kill midway, and refused until then.
