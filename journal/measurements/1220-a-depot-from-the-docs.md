# A depot from the docs alone

Three cores and three depots ran in two zones. Each depot enrolled with a request, read only its keys, and submitted in a session with limited credentials. A dispatcher
checked each `await` against the depots' own files, and each `Sync` against its last acknowledgment. Seven processes were killed in turn, three paused, and then six killed at once.
None of 295 yeses, 303 current reads and 475 verdicts was wrong. The faults that showed were all where two features meet.

## Keys and current reads

A reader of some keys is woken 50 ms late for blocks that it skips, and a node gathers word of them for 100 ms more. That is what makes a filter cheap. But a read index is mostly that of
another's command, so `Sync` waited both out: 99 to 105 ms in 7 of 11 such reads on a `Subscriber`.

| option | result |
| --- | --- |
| Gather for less time | Not built. Every filtered reader would pay, always |
| Have `Sync` open a subscription of its own | Not built. It helps only Go, and takes one of a node's 256 places |
| The node notes the read index that it last gave out, and its feeds hurry up to there | 80 to 100 ms became up to 50, in virtual time. The second delay had been overlooked |
| The relay's cursors hurry too | Under 15 ms in virtual time. On the busy machine 2 to 18 ms, in 13 reads |

All filtered readers of a node hurry for one's read, which costs them a wake-up and a response each.

`Read` with keys held back its position for its whole 2 s, and so did an `await` on it. It now answers 100 ms after the first command that it skips. The price is ten calls a second in a busy stream.

## A standby and the lag

A healthy depot was listed as late for its `line`, twice. Another depot's `Subscriber` had turned to it under the same name, and had then hung or left. The guest's entry was hidden behind the holder's,
but its lag still counted as the node's, with no cause to match. Now neither another holder of a name counts, nor a guest whose call has ended.

## Requests and `issue --renew`

The docs change a zone with `issue --renew`. For a depot that keeps its own key, that made a new one at the authority without a word. `renew` signs only the latest key, so the one in use
would have expired a year later. It is refused now. `cores replace` still makes a key, since that is for an emergency.
