# A disk that hangs on reads

K131, found by an independent tester of the clients. A `Subscriber` that wanted old commands stayed for five minutes with a core whose reads hung, beside two healthy ones.

**Cause.** The core read its log in the call's own goroutine, and so sent no keepalive. The answers to the `Subscriber`'s reports kept the connection from looking silent.

**Fix.** The read runs by itself and the call waits for it. So keepalives go on, and say `stalled` after 2 s, which also tells readers in other languages. A read outlasts its wait, so a slow disk still serves
callers of `Read`. A reader of a snapshot is sent away after 4 s. It costs a goroutine for each block read, and keeps up to eight blocks. Counting only the call's own bytes would have taken a thin line that several subscriptions share for a hang.

**Test.** `TestASubscriberLeavesACoreWhoseDiskHangsOnReads`.
