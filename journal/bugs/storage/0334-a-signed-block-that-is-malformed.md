# A signed block that is malformed

K41, found by a reviewer. By the code, a signed block with a malformed entry panicked in every subscriber's process. `FuzzDecode` also failed, on a header of block 0.

**Cause.** The reader trusted a signature to mean a well-formed body.

**Fix.** A subscription checks a block's entries before it hands on any, and ends with an error. That costs a second pass over their heads. The header was mended before: `ReadHeader` refuses block 0, and 850,000 runs of the fuzzer pass.

**Test.** `TestAMalformedBlockIsAnError`.
