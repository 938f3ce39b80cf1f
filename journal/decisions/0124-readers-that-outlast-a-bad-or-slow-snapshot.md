# Readers that outlast a bad or slow snapshot

## A broken snapshot

One empty snapshot ended every new replica, with the whole log still there. Now a reader turns a snapshot down, and goes on from
where it stood: by the one before, and then by the log. Only the application can tell that a snapshot is broken, so the cores do not try.
`tidewater publish` refuses an empty state, but the API takes one: a state may be empty.

Falling back has a danger that ending did not have. The manual's own `Restore` decoded JSON straight into the state, and a decoder fills in
what it can before it fails. The log would have been replayed onto half a snapshot, with no error. So a replica that has applied
nothing hashes its state before `Restore` and after a failure, and ends if they differ (`TestTheLogIsNotReplayedOntoHalfASnapshot`).
A larger state is taken on trust: hashing it would write out gigabytes before each load, and an encoding that varies would raise false alarms.

## A slow loader

With a snapshot every 4 s and a trim to the newest, a replica that needs 6 s to load found its next command gone each time.

| option | why not |
| --- | --- |
| The cores keep the log after a snapshot that is being read | They see neither a loader behind a receiver nor how long its `Restore` takes, and an operator's trim must be able to go to the newest |
| Loaders hold a lease on the log | A receiver's credentials could then fill the cores' disks |
| The reader keeps the commands in memory | 4 GiB over a thin line take hours |

So the reader takes the commands while it loads, into a temporary file, and reads that until it has caught up. In the case above it is
live after one load. `TestASlowLoaderOutlastsTheTrimsThatPassIt` loads twice without the file.

A node does not do this for a caller of `Subscribe` in another language. It cannot see when that caller has finished loading, and a receiver
needs no disk otherwise. Such a caller has to open a second subscription itself.

## A full disk

Snapshots could be published on a full disk, but `Dial` was refused, so the publisher never started. A `Dial` that succeeds without an id was the
smaller change. But programs store `ID()` before they submit, and a stored 0 would lose their retries' identity. So a core that refuses commands still
registers clients, at most ten a second, which keeps ids from eating the disk's reserve quickly. The unary `Register` is still refused: whoever uses it needs no id to publish.
