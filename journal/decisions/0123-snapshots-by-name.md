# Snapshots by name

A cluster had one line of snapshots. A lease replica that started after a counter had published took the counter's JSON for its
own, found no lease in it, and granted a held lock again. Now a snapshot names its application, and each name has a line.

## How a reader learns of its line

| option | cost | |
| --- | --- | --- |
| Every tick lists all lines | About 50 bytes for each snapshot, in a tick a second on each link: 100 for one application, 3.7 kB at the limit of 16 lines with the longest names | Chosen |
| A tick names a catalog, which travels as a snapshot does | Ticks keep their size, but each new reader waits for one more fetch, and a replaced catalog must linger too | Not built |
| A reader asks a core | Depots that start together would all go to the cores, and a receiver could not answer by itself | Not built |

The sizes are counted from the encoding, not measured in a fleet. The limit of 16 lines exists for this list alone.

Ticks used to be ordered by their snapshot's index. A withdrawal lowers that, so a catalog has a version, the block of its last change.

A chunk's signed header repeated the index and 8 bytes of the hash. With the name only in the chunk's number, a lying receiver
could have passed one application's snapshot off as another's whenever 31 bits agreed. The header now has 128 more bits of a digest
of name, index, size and hash. `TestAForgedSnapshotIsNeverRestored` has a node that offers another application's real snapshot.

## No default name

| option | why not |
| --- | --- |
| Derive a name from the Go type, the program or the credentials | Two programs share a type's name, and a renamed type loses its snapshots |
| Refuse every publish without a name | It breaks each released script and program that publishes by itself, though most clusters have one application |

So the unnamed line stays for those, and for the snapshot that a release has stored, until an operator names it. No replica touches it.
An empty name is an error wherever a name is asked for (`PublishSnapshotFor`, `ForApplication`), so that an unset variable cannot choose
that line. What remains: two programs that both use the raw calls without a name still share a line.

A replica without a name replays the log while it is whole, and fails only at a gap. Failing as soon as any snapshot exists would have stopped
replicas that need none.

## The right to publish

The certificate names the right that it lacks. Naming the rights that it has would have taken them from every released credential, and a
new role would have had to be added to every list of roles. A renewal keeps the lack, or the yearly renewal would give the right back.
