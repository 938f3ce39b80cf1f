# A copy is renewed with its original (S10)

**Found by** an independent test of security, by a model. A client's file is copied, `renew` is run, and both files expire. The owner submits, and then the copy does. Both succeed.

**No node can refuse only the copy.** The two files have the same bytes, and their calls differ only in their order. Swap the names "owner" and "copy", and the cluster sees the same run.
So any rule that refuses the second caller refuses the owner whenever the thief is quicker.

| option | why not |
| --- | --- |
| Serve a renewal once, or until its holder has saved it | It shuts out every second process that shares a file, and each restart from a read-only secret, on the day that the old certificate ends. A thief who asks daily is first |
| The holder makes a new key at each renewal | The same race, and the authority is not online to sign it. See entry [1120](../../decisions/1120-a-renewal-is-no-secret.md) |
| Serve no renewal after the certificate's end | The thief asks before, and a depot that was switched off cannot |
| `renew` refuses keys past some age | It ends "for ever" only by years, and has the whole fleet expire unless every file is copied by hand |

Only a step outside the cluster tells the two apart: the owner is handed a new key. `issue --renew` does that, and the old key is then never renewed again. docs/security.md now says so.
