# The interfaces' gap is packing

[1221](1221-what-format-5-costs-each-interface.md) found several interfaces 11 to 43% slower than at 2c955e5. They were timed again in its way, on three processors of a crowded machine: seconds for random base64, three runs in turn.

| | 2c955e5 | now |
| --- | --- | --- |
| `submit`, a million of 100 B | 1.49, 1.69, 1.33 | 1.48, 1.69, 1.46 |
| `submit --key`, the same | | 2.30, 2.55, 2.33 |
| history by `Subscriber`, the same | 0.39, 0.45, 0.42 | 0.46, 0.33, 0.46 |
| history by gRPC, the same | 0.83, 0.92, 0.86 | 0.92, 0.93, 0.99 |
| `submit`, 200 of 1 MiB | 0.75, 0.93, 0.73 | 1.24, 1.30, 1.37 |
| history by `Subscriber`, the same | 0.69, 0.70, 0.58 | 0.82, 0.95, 0.94 |

Small commands are within 8% at the median, with nothing changed for them. Large ones and `--key` are slower, and Zstandard is 40 to 43% of the core's profile in each.

| option | result |
| --- | --- |
| Cut a batch's runs at whole 64 KiB, so that a block can copy more of them | The core's CPU-seconds: submit 1.59, 2.03, 1.86 to 1.55, 1.58, 1.86; history 0.58, 0.60, 0.58 to 0.50, 0.35, 0.53. The median times moved by under 4% |
| Look up no new number in the intake's map | Noting commands took 3.6 to 4.8% of the core before, and 4.2 to 4.8% after |
| Pack only what shrinks by a third | Not tried. It would spare base64 all packing, and put a third more bytes on thin lines, where large commands are already late |
| A ring in place of the map | Not built. The map takes 10 to 14% with 100 B, but a caller may send scattered numbers, so a ring needs a map beside it |

The first two are the commit "Try aligned runs in a batch, and one look-up less at the intake", and were taken back.

JSON submits reached 8,900 a second here. Each is an HTTP call. The handler is 30% of the core's time, and most of the rest is HTTP/2 and the runtime. Only `Pipeline`, with many commands to a message, avoids that.
