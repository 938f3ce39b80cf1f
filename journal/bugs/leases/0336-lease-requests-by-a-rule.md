# Lease requests by a rule

K17, found by an independent check of the release. A renewal whose token was a JSON string, as the API prints it, was acknowledged and void.

**Cause.** Requests were recognized by sniffing, and numbers read only as numbers.

**Fix.** One rule says what a request is, and numbers may be strings. Older logs keep their verdicts.

**Test.** `TestRequestsAreRecognizedByARule`, `TestAStoredLogReplaysAsBefore`.
