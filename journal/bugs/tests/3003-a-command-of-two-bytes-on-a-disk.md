# Tests looked for two bytes on a disk

**Found by** repeated runs with [a shuffled scheduler](3001-a-test-that-left-its-scene-to-chance.md): `TestABackupKeepsWhatIsTrimmedWhileItIsCopied` waited in vain for a trim that had been made.

**Cause.** `submitApart` sent commands of two bytes, and `hasStored` searched the files for them. Some hash or signature has those now and then. So a wait for a command's end could hang,
and a check that one is still there could pass wrongly.

**Fix.** Those commands have eight bytes of noise, and every search for a command on a disk refuses a shorter one.
