# What a silence may hide

Filters, read indexes and `await` were checked on seven real cores under load, with kills, pauses, partitions, blackouts, a restore and a trim. That found no wrong answer.
Reading the code and aiming at it found those below. In each, something that was missing passed for something that did not exist.

## False yeses

| a yes although | showed | now |
| --- | --- | --- |
| A depot subscribed or joined after the backup, and is down after the restore | Always | A receiver counts for every name until it has reported since the restore. `found` expects those that the authority has issued. A receiver keeps its names on disk |
| The core that heard of a new subscription hangs | For 7.9 s | That core's receivers count until they answer, or the core is on record as missing |
| A depot has changed its zone, and its application is down | For 2.8 s | The zone that it reports counts at once |
| One of two workers hangs, and their receiver restarts | 6 of 6 | Workers in other processes get 1.5 s to report again |
| The slower of two workers is between calls | Always, in virtual time | A new worker replaces only one that has ended its stream, or has been silent for 5 s |

The simplest rule would count every silent receiver for every name. Then one dead relay would fail each call in its zone until somebody retired it.
So a silence counts only where word may have been lost: by a restore, or with a core.

`found` could have printed the unknown receivers and left them out. That keeps the false yes as the default. The price of expecting them is that
spare credentials show as `silent` after a restore, until they are retired.

Callers of `Read` that give no `instance` look like one caller that goes back and forth, and the last call counts. Nothing on the wire tells them apart.

## Those that were only documented

Five false yeses had a line in the docs and no test. Each shows in virtual time.

| a yes although | now |
| --- | --- |
| A depot changed its zone after the backup, and is down after the restore | Until it has reported it counts in every zone. So after a restore one dead depot fails calls for all zones, until it is retired |
| `restore --authority` ran without `found` | It leaves the issued receivers in `roster.json`, which a core already knew how to enrol. A core does so before it answers a call |
| Workers share a name and give no `instance` | Open. Refusing them breaks released programs. Taking the least of the last 5 s would delay each yes for a lone caller by as much |
| One of two workers has died | Open. An instance is random, so a worker that restarts looks like one that died and one that came. Counting the dead would fail all calls after a restart |
| A receiver without a folder restarts without its application, after a restore | Open. No record of the subscription is left anywhere |

The first fix needed a second. A core recorded that a receiver had come, which ends the doubt, and its new zone only a round later.
A depot that went down in those 2 s kept its old zone for good. The zone now goes first.

The issued receivers could not go into the restored log itself: that must be equal on all cores, and not each has the authority.
So a core that was restored without it knows of them only from the first motion of one that was.

The record of the last hour has a false entry of the same kind, also open. A depot that restarted 6 s into its core's hang was listed as 5 s late.
Only the old process knew that it ran until then.

A restore to before a snapshot was replaced called its sound backup damaged. It now names the cause. It still asks, since a trimmed log needs that snapshot.

## Leases behind a filter

A table that was fed by `Keys("tidewater/lease/")` granted a name that a lease of v0.3.0 still held, since old commands have no key.
With the keys of only some names, 32 of 50 tokens differed from the fleet's, since a token is raised above the one before it, of any name.

Refusing a filter would cost each depot that checks a token the whole stream. Widening `Keys` itself would make `tail --key` print other commands.
So the replica widens it, and reads without a filter up to the first command that has a sender.

## Sync

After copies of the disks are put back, the last command keeps its epoch until another is committed. So a state that was ahead of the log passed.
No true state is past a read index that was asked for later, so `Sync` now notes its position first.
