# Checking three billion deliveries

**The problem.** A run at full size has 3 million commands and 1,000 receivers. A record for each pair would be tens of
gigabytes, and writing it would cost the receivers more than delivering does.

## Runs and digests

A receiver records a time and a count for each batch that its application gets, and a digest four times a second. The digest
is a *sum* of one term for each command, made of its index and its payload's CRC. The checker builds the same terms from what
the clients sent and the indexes that they were told, so any range of any receiver is checked by one subtraction, wherever it
began or was killed. A chained hash would have needed agreed boundaries, or a pass over the stream for each restart.

Receivers are thus compared with the clients, not with each other, and a fleet that agrees on the wrong thing is caught. An
index that no client was given needs a command that was never answered; otherwise a refused, repeated or invented one took it.
The price is that the evidence names a range of a quarter second, and does not say which of those three it was. The client and
sequence numbers that an application sees are not compared.

The CRC was Castagnoli's, on the guess that the processor's own instruction is fastest. In a profile of receivers at peak it
took 4.9% of their CPU. At 1 KB it ran at 10.6 GB/s and the IEEE one at 18.8, so that is used now.

`BenchmarkRun`, 3 million commands on six cores of a loaded 32-core EPYC: 2.6 s and 6.6 CPU-s for 100 receivers, 8.8 s and
43 CPU-s for 1,000. The process peaked at 596 MiB.

## Synced before acknowledged

Reading the log's format, or asking a core what it has synced, would trust the code under test. Instead one payload in 32
opens with a mark. A wrapper around each core's file system looks for marks in whatever is written, and notes when that file is
next synced. Four cores must have done so before the client's acknowledgment.

This sees the command's bytes, not the vote that orders them. A vote sent before its own sync is left to the power cuts, here
and in the simulator. Payloads under 16 bytes carry no mark, and `detail.sync_checks` says how many were followed.

## Terms that needed a reading

| term | reading | why |
| --- | --- | --- |
| reaches the live stream | lags by at most 250 ms plus the longest round trip | Under load no receiver ever has all that is committed |
| a connected client | exchanges messages with a core of the majority side | Receivers cannot carry a submit |
| a minority commits | from 0.5 s before a command was due until 0.5 s after its acknowledgment, the client's side held the same three cores or fewer, counting one-way contact | Anything less could accuse a correct system |
| `floor_ms` | the receiver hears from the acceptors directly | It is the least, and gives the 50 ms that `peak.yaml` states |
| any 100 ms | the clock's tenths of a second | Nodes sample counters. A burst across a boundary can show at half its size |
| ratios of bytes | from the warm-up's end until the run has settled | A backlog must be on both sides. Rates cover `duration` |

`copies`, pulls, switches and ballots come from the nodes' own counters. `wire_ratio` is counted below them, and bounds `copies`.

## Shown to fail

`go test -tags planted -run Planted ./internal/lab` builds the program with one defect at a time, through a build overlay.

| defect | first evidence in one run |
| --- | --- |
| none | none |
| a skipped block | receiver-2 delivered index 1002, where 1000 was next |
| a delivery 3 s late | index 1000 was committed at 1.0130 s, and receiver-1 delivered it at 4.0186 s |
| an altered command | what receiver-1 delivered at indexes 877 to 1035 is not what the clients were told |
| an acknowledgment before fsync | index 1 was acknowledged when 0 of 7 cores had synced it |
| a quorum of 3 | index 820 was acknowledged when 3 of 7 cores had synced it |
