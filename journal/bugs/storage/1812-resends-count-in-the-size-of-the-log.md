# Resends count in the size of the log

**Found** by an independent test of the cores, by a model. With `--retain-size 200MB` and 21 MB of commands, 450 resends of 1 MB
had all commands deleted.

**Cause.** A batch is stored before the sequencer can know that it repeats a command, and the retention counts the files' bytes.

**Open.** The setting exists to bound the disk. If it counted only decided bytes, the same resends would fill the disks and
stop commits. The log did have 200 MB of newer bytes. `--retain-age` is the setting that keeps commands whatever else is stored.
A fix would answer a resend before it is stored, which was not tried. `TestResendsPushNoCommandPastTheRetention` is marked.
