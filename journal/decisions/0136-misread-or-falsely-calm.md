# Misread input, and false calm

## submit

PowerShell's `>` saves UTF-16, and `submit` committed it with a NUL in every other byte. Refusing would have been enough, but the mark leaves no doubt,
so x/text decodes it. Its decoder waits for three bytes, which would hold back a first line such as `a`; so it is used only if the first byte is not ASCII.
Unmarked UTF-16, UTF-32 and bare CRs are refused, since a commit cannot be taken back. Refusing every NUL was the simpler rule, but commands are opaque bytes.

Of 12 resaved forms of a command file, 11 give the same commands or none for an empty file, and the one with CRs is refused by name. None of 26 forms of a
configuration file or 28 of a scenario was misread, but two refusals of the configuration did not name their cause. It now shares the scenario's hints.

## tail

A line feed was printed as `\n`, and so were those two characters. If every one-line command keeps its bytes, no line is left for the others, so some
must change. Doubling all backslashes would break `tail | jq` for any JSON with a quote in a string. As in `sha256sum`, a line with escapes now starts with
a backslash. That changes only commands that hold a line feed or start with a backslash, which JSON on one line never does.

## Alerts

| option | verdict |
| --- | --- |
| A label `cluster` in prometheus.yml | Right only for those who set it, and on Kubernetes that label often names something else |
| The label on every metric | Changes every series, and a dead cluster has none |
| **Recording rules that join on `tidewater_info`** | Chosen. They remember a dead core's cluster for as long as it is a target |

Prometheus 2.42, scraping two real clusters, raised `TidewaterHasNoLeader` for the one whose cores were killed and not for the other.
A cluster of which no core has ever answered has no id, so beside a healthy one it gets only the ticket for nodes that are down.

## A depot that missed the upgrade

The roster misses a depot only if it has reported before, which one of 265f100 never has. Its handshake failed over ALPN, before it showed a certificate.
Counting such failures would give an address and no name, and would let any stranger raise a ticket. So a node completes the handshake for one protocol
of each earlier release, notes the certified name, and refuses with the reason. With real receivers of 265f100 and of f31d17d that were in no roster,
`status --fleet --check` named the depot and exited 1. An old `Subscriber` is not found in this way, since it speaks HTTP.
