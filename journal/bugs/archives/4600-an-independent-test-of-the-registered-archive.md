# An independent test of the registered archive

A model that had not written entries 4050 to 4052 tested them, with real programs that were rolled from v0.5.0, and in virtual time.

| find | how it showed | outcome |
| --- | --- | --- |
| With two archives in format 6, the cores deleted what one store had lost 45 s before. v0.5.0 kept it | In every run, by the retention and by a trim | Fixed |
| In format 6, `trim --cancel` said that a trim was called off, and it was made | 3 of 10 cancellations that came just after a writer's run | Fixed: 0 of 17 |
| In format 6, a trim deleted with no writer running, on the answer to a trim that was called off. It said "nothing is trimmed yet" | In every run | Fixed |
| In format 7, a wish from a tight disk passed a declared worker, however long that disk had had room again. Format 6 kept it | In every run, in virtual time | Fixed |
| Until `finalize`, `verify` still passes a copy without its first epochs, but the known issue had gone | In every run | Listed again |

A core that was cut off during a trim revived none that was called off meanwhile, in 8 tries.

## Several archives

Entry 4051 argued that a retention which goes on and answers of one time exclude each other. That holds only for writers that cannot
read each other's store. For the others v0.5.0 had both. All options were weighed by reasoning.

| option | verdict |
| --- | --- |
| The cores renew answers, as in entry 4051 | An answer may be days old at the deletion |
| They renew them only on a tight disk | The hold would lapse |
| No renewals, and answers count for 30 s | Looser than v0.5.0, and runs at different hours stop the retention |
| A writer that arrives ends the others' answers, and nothing more | Two nightly runs on one machine would fill the disks during the roll |
| **That, and a single run reads the other stores, as in v0.5.0** | Built, in two files `several_format6.go`, which do nothing beside one archive |

The price is 100 lines, and a known issue of v0.5.0 that is back until `finalize`: writers that run apart and read only their own stores stop
the retention. A run now asks twice for the others' questions, which mends v0.5.0's stop with three archives.

## A trim in format 6

The frozen rules grant a `Trim` on any look after its `Inquire`, and no motion can void one that is under way. An `Expire` has both guards already:
it ends looks that are 30 s old, and it names the version of the retentions. So a waiting trim is now finished by an `Expire`, and called off
by a `Retain` that changes only that version. A `Trim` of what is deleted follows, so that the logs search for damage. The trim thereby goes
as far as the snapshots allow, as in format 7, where it used to be called off.

That alone broke the `trim` of v0.5.0 at upgraded cores, as the rolling test showed: its own look answers only the `Inquire`. Such a look now
licenses a `Trim` during the call that has asked for it, as in that release.

## A tight disk's wish

This is the usual way out of a writer's outage: the disks fill, the operator adds space, and then mends the writer. The core that takes the answer
does not know whether another's disk is tight. A core that withdrew its own wish would forget to after a restart. So such a wish lapses
after 30 s, and is repeated while the disk is tight. A life of 10 s was tried first, but an idle stream may go that long without a block.
