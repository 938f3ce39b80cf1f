# A new key locked out the old one (H26)

**Found by** an independent test of security, by a model.

**How it showed.** A client lived on a renewal. The operator issued a new key, and the daily `renew` ran before that was
installed. The client was refused at its next start.

**Cause.** The cores kept one renewal for each name.

**Fix.** They keep one for each key. An earlier key's goes once it had ended when a later key's was signed. That rule
reads no clock, so the cores' digests agree.

**Test.** `TestTheRenewalOfANewKeyKeepsThatOfTheOldOne`.
