# What the page does not know, and a warning of little room

## Problem

Tried in a browser, the fleet's page reassured where it had no data: the tab kept its last verdict, a restarted core's lost samples were
zeros, and a dead depot left the trees. At 390 px the trees were scaled to a third, and "why" was off the screen.
Nothing told an operator that a fleet was outside the terms in which no block is late.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| Lost history | Each sample counts whom it covers, against those that the roster has heard of. A shortfall is shaded, whatever its cause | Storing the hour: it would still have gaps to draw |
| Selected text | The part with the selection stands still, and says so | Patching the cells around it: rows move, so a held name would get another's figures |
| Trees on a phone | Drawn at the screen's own scale. A branch opens on a tap, and its children are listed, the troubled first | Scrolling sideways through 2,500 boxes |
| A depot's page | The viewer serves its own files, and fetches only the status | Passing the depot's files on, which would run a depot's script beside the fleet's page |
| A hung application | One that had been reporting, and was silent for 2 s when its call ended | The cause of the call's end, which the HTTP server does not give |
| Browser tests | chromedp, for clicks, a selection and a phone's width | Dumping the DOM after a time, as before, which can do none of those |

Only the chosen ones were built.

## Room

A receiver reports its best minute's figures: the highest estimate of its uplink, the shortest round trips, and the mean rate of the stream. A
single reading would raise an alarm at each burst. The stream's rate is the median receiver's, since one with a backlog takes in more.

The warning does not fail `status --check`: a far region is no fault that anybody can mend tonight, and a check that is always red hides the next one.
A depot that is alone in its region has no near neighbor and breaks no term. Nodes cannot tell it from one in a wide region, so that warning
needs more than a tenth of the fleet. That share is a guess.

A dev cluster of 3 cores and 6 receivers on a machine with twice as much work as processors gave no warning, idle or at 3,000 commands a
second: uplinks of 150 to 231 MB/s, a stream of 3.2 MB/s, round trips under 0.8 ms. The warnings themselves were tried on made-up reports only.
