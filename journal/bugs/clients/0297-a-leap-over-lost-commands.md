# A leap over lost commands (K137)

Independent testers of replicas and of clients damaged one block on every core. An embedded `Receiver` loaded the later snapshot, and then delivered nothing more.

Its cursor gave up its place in gossip after a trim, but not after a loss, and so went on waiting for the lost block. Both now end the wait in the same way.

Test: the last part of `TestHistoryThatNoCoreHasIsAnError`.
