# Renewals that seemed to fail (O23)

**Found by** an independent test of operations, by a model.

**How it showed.** Short jobs of a renewed client made `status --check` fail for a day. And `renew` failed once two of
three cores had moved.

**Cause.** A job showed the certificate in its file, and ended before it had fetched the renewal in the background.
`renew` counted the given addresses, and not the cores.

**Fix.** A caller whose certificate is due asks for the renewal before it dials, for up to 1 s. If most given addresses
fail, `renew` finds the other cores through those that answer.

**Test.** `TestAShortJobShowsItsRenewal` and `TestRenewFindsTheCoresThatHaveMoved`.

**What failed.** A test by a model showed that this second left `status` no time for far cores. It now dials at once.
`TestStatusReachesFarCoresWithACertificateThatIsDue`.
