# Reading some keys

A typical depot wants 16 of 40,000 commands a second. The target was 0.03 of a processor, with what the reader adds to its receiver. `tail` of everything takes 0.4.

## Three steps

1. **A signed list of each block's keys.** A filter over plain blocks would unpack 40 MB a second: by a profile, 0.09 of a processor. So the receiver must know without unpacking.
   A Bloom filter answers for whole keys, and readers ask for prefixes. The list is sorted and front-coded, and keeps four bytes of a key past where it differs from its neighbors: 2,626 bytes for 400 keys.
   It rides in a block's first piece, and its hash is signed. So it also proves to a remote reader that a skipped block has nothing for it.
2. **Excerpts.** For one command of 1 KB, a `Subscriber` got a block of 128 KB. It now gets the entries without their data, whose hash is in the list, and the leaves of the body's own hash tree that it needs.
   A bare slice would not do: a reader cannot tell an entry's start from bytes inside another command.
3. **No wake-up for a skipped block.** The relay wakes a reader at once for a block that may have its keys, and otherwise after 50 ms.

## Figures

Processors, by `bench/filter`, with one core and one receiver on three processors of a crowded machine. The three builds ran in turn, three times each.

| build | `tail --key` | JSON by curl |
| --- | --- | --- |
| All three steps | 0.034, 0.037, 0.043 | 0.025, 0.015, 0.020 |
| Without excerpts, which JSON does not use | 0.046, 0.043, 0.042 | 0.018, 0.011, 0.014 |
| Waking for each block | 0.047, 0.040, 0.046 | 0.029, 0.023, 0.020 |

Steps 2 and 3 seem to gain 0.006 each. The middle row's JSON column shows that the noise is as large. A reader inside the receiver's process added 0.002 to 0.019 in eight alternations, and 0.012 on average.

With the machine busier, `tail --key` took 0.058 to 0.071, and with step 1 alone 0.058 to 0.081. On 32 processors of a host that withheld time, it took 0.060, 0.079 and 0.121, against 0.095, 0.065 and 0.073 for step 1 alone: no gain shows there.
JSON took up to 0.055 there.

Signing a block of 400 commands takes 145 µs without keys, 280 with the list, and 385 with the skeleton too. That is 0.024 of a processor on each core at peak, if all commands have keys.

**So a remote Go reader misses the target.** The wrong guess was that bytes dominate, with 100 blocks a second. There are 300, and what is left is for each block or each response: a signature (0.01), HTTP/2's goroutines, and cold caches.
Taking the receiver's word for a skip would save the signatures, and let it hide a command. That was not taken. What might do both is to chain outlines, so that one signature vouches for those before it.

## Starting at a time

`Locate` bisects by reading blocks through an ordinary subscription. It needs no index on the cores and no new trust. A remote reader asks for a key that nobody has, so only outlines cross its line.
If the answer is the oldest index left, earlier commands of that time may have been trimmed, and that is an error.
