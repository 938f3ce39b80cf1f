# Hung uploads, and a million empty commands

K54, found by the developers, and shown by an independent tester of access. 32 requests that hung in the middle of their bodies kept a name's larger submits waiting for ever. A request of a million empty commands was decoded to 24 MB before it was refused.

**Cause.** Each request claims memory before it is read, and no read had a deadline. Commands were counted only after decoding.

**Fix.** Over HTTP, 30 s without a byte in the middle of a message ends the call. Silence between messages is still free. Commands are counted on the wire, which costs one more pass over a request's fields. The Go client's own framing has no such deadline: it writes each message whole, and it would take 64 connections of one name that all hang within one.

**Test.** `TestAHungUploadGivesItsMemoryBack`, `TestCommandsAreCountedBeforeTheyAreDecoded`.
