# Revocations in the log

A core kept revocations in a file that no backup held, so a restore onto new disks let a revoked client submit again.

| option | verdict |
| --- | --- |
| Copy the file into backups | One more thing that each way of copying a core must remember |
| Only the log: `revoke` waits for a majority | An operator must be able to revoke a stolen core while there is none, as the guide's replacement of a core after a blackout does |
| In force at once, and then proposed | Chosen |

Each core compares the revocations in force with the log's facts, puts in force what it lacks, and proposes what the log lacks, 128 to a motion.
So the file of an earlier release needs no migration of its own. All cores may propose the same one, which does no harm.

The file stays. We had meant to delete it on cores, but it holds two things that the log cannot: a revocation made while there is no
majority, and one made after the backup that is being restored. If the disks are gone too, only the authority's folder and the receivers know of
that one, so `restore` ends by naming the command that sends it again.

All 12,000 names would add some 3 MB to each checkpoint, and the facts are copied for each motion. That was not measured.

## Renewals

The guide's yearly `issue --renew receiver depot --count 2500` gave a revoked depot a file that works, since a revocation voids only what was issued before it.
Refusing the whole command would break that script, and a new flag for letting a name back in would break the guide's replacement of a core.
So `--count` leaves out, with a note, each name whose latest file is void or missing, and a name that is spelled out is issued, with a note.
