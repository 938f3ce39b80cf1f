# A profile's role was ignored beside keys, and S3's conflict was not repeated

**The role.** A tester gave a profile `role_arn` and the keys with which to assume it. The writer signed as the user, though the manual says that a role is refused.
The check only noticed that a profile gave no keys. It now reads the profile in both files that AWS's programs read, with the parser that the S3 library uses,
and refuses a `role_arn` before any request. A profile that worked as its user by this mistake must lose that line.
Test: `TestAProfileWithARoleIsRefusedBesideKeys`.

**The conflict.** A review noticed that S3 answers 409 to a conditional write while another of the object is under way, and that the library does not ask again.
Only the creation of an archive's id is conditional. It now has three tries, like every other request. Test: `TestACreationIsRepeatedAfterAConflict`, against a mock.
