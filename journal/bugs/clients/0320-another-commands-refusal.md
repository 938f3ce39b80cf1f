# Another command's refusal

K113, found by an independent tester of the clients. Goroutines submitted from an `errgroup`. After one refusal, 37 of 40 cancelled submits were both `ErrRefused` and `ErrUnknown`, and were delivered.

**Cause.** The client wrapped `context.Cause`, and the group's cause was the first command's error. `Hold` cancels its work with such a cause too.

**Fix.** The error wraps the context's own error. It wraps the cause too, unless that is a command's end, which is only quoted. It costs nothing.

**Test.** `TestAnotherCommandsEndIsNotTakenForOnesOwn`.
