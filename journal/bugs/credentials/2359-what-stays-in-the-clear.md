# What stays in the clear (S8, S11)

**Found by** an independent test of security, by a model. This follows entry [2019](2019-what-callers-must-trust.md), and says for each part whether a fix is possible. It is reasoning, and nothing was measured.

## No fix is possible

**A stolen core.** A commit is promised on four disks of seven, so two quorums may share a single core. If that one lies, two values are decided. Outvoting even one liar takes quorums of five,
and so gives up going on with three cores down.

**A stolen machine's disk.** A core must read its log after an unattended reboot, also when all others are down. So all that opens the log is on that machine, or in a service outside Tidewater.

## A fix is possible, and is not made

These stay among the known issues, with their marked tests.

| bug | the fix | why not |
| --- | --- | --- |
| Packed sizes tell of other clients' commands (S8) | Pack no two clients' bytes together. Padding is none: it only raises the number of guesses | With 1,000 clients, a block has about one command of each. Most of the gain would go, and with it the lines of 200 Mbit/s. A guesser needs a client's credentials, and those read every command anyway |
| A receiver reads all (S11) | Encrypt each command for its readers, so that receivers only relay it | It is a new feature, with keys to hand out, and it would end packing |
| A client reads all keys (S11) | Rights to read in the certificate | It is a new feature, since `--allow` limits only submits and programs rely on that. It would also rest on receivers, which are not trusted |
| A disk or a backup that is taken without its machine is readable (S11) | Encrypt the log under a key that is kept apart | A new format, and a lost key would lose what was confirmed. Disk encryption does this job |

So S8 gives nothing away until clients' reads are limited, and must be fixed together with that. An application that encrypts its secrets ends all of these today.
