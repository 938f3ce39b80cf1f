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

## Leases behind a filter

A table that was fed by `Keys("tidewater/lease/")` granted a name that a lease of v0.3.0 still held, since old commands have no key.
With the keys of only some names, 32 of 50 tokens differed from the fleet's, since a token is raised above the one before it, of any name.

Refusing a filter would cost each depot that checks a token the whole stream. Widening `Keys` itself would make `tail --key` print other commands.
So the replica widens it, and reads without a filter up to the first command that has a sender.

## Sync

After copies of the disks are put back, the last command keeps its epoch until another is committed. So a state that was ahead of the log passed.
No true state is past a read index that was asked for later, so `Sync` now notes its position first.
