# Shares by holder, not by connection

**The problem.** A core bounded each client's line and each connection's messages, but ids and connections cost nothing: one
holder may have 4,096 connections. With 1,000 gRPC clients of 1 MiB commands under one name, a core grew to 2,736 MiB. And
a holder with 200 ids got 200 turns to another's one.

## Memory

| option | verdict |
| --- | --- |
| Refuse what is over a holder's budget | Not built. A `Pipeline` call would have to end, and its commands be sent again, just when the core is overloaded |
| Count messages after they are read | Not built. Each connection would still hold one |
| Credit from the core | Not built. Released clients do not know it, and one that ignores it must be stopped by not reading anyway |
| **Claim each message's size before it is read** | Chosen. Frames and gRPC both give the size first, and the message waits in the sender's socket |

Claims are not met in the order of their coming, or a client with a few KiB would wait behind every 1 MiB message of its
holder. Each is due when it would be complete if all got bytes at the same pace. Messages up to 4 KiB need no claim, so
pings and lone commands never wait.

Not reading is not enough over HTTP/2: the server buffers each connection's window of 4 MiB regardless. Go fixes the window
for a whole server, so a node runs three, and only the first connections get the wide one. Pausing the socket was not
built, because it would also stop the connection's other calls and its pings. The price is that an idle connection can hold
a wide window while a busy one gets 128 KiB for each round trip.

**A wrong guess:** that this was all. The core still grew to 2,400 MiB, and a heap profile showed 454 MB in Connect's
buffers. Connect takes one from its pool before it waits for a message, so every idle call pinned one that some 1 MiB
command had grown. The intake now waits for the message first. That left 1,030 MiB, against 787 to 957 with Go clients.
These are single runs on a busy machine.

## Turns

The queue is a round of holders, each with a round of its clients. A line belongs to a holder and an id, so a flood under a
foreign id does not get ahead of its owner's commands.

## Ids were still tied to nobody

One holder can send under another's id and next number. The owner's command is then taken for a repeat: it is dropped, and
acknowledged with the foreign one's index. A test showed it.

| option | why not |
| --- | --- |
| Record the owner in the client table | The table must follow from the blocks, which hold no registrations. That is a new disk format, and old and new cores would number the stream differently during an upgrade |
| Ids that cannot be guessed | Every client may read the stream, which shows them |
| A token from `Register` that proves the holder | Released clients and stored `Resume` ids have none, so a core would have to go on serving calls without it |
| Each core remembers whom it saw first | The thief asks another core |

[A later change](0044-whose-bytes.md) took the first of these.

## Left

- A message that stops halfway keeps its claim until its connection ends. 64 such of 1 MiB stall their holder's other large
  messages at that core, but nobody else's.
- A message of a million empty commands is decoded, into some 24 MB, before it is refused.
