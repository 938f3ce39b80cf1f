# A false warning about a spare

**Found by** seed 101577 of the agreement simulator with `-gaps`, in which no fault explained the warning "cannot put a spare's address in the list of cores".

**Cause.** A core proposed the address, and then voted past a gap of 400 slots. When the gap closed, it applied more than the 256 metadata changes whose verdicts
are kept, so it could not tell how its own had ended. That is as designed. But the chore took "unknown" for "no", and warned that clients do not learn the address.

**Fix.** It warns of an unknown verdict no more than of a refusal. It looks at the list again a second later, and proposes again if the address is still missing.
Test: `TestOnlyALastingFailureToRecordASpareIsWarnedOf`.
