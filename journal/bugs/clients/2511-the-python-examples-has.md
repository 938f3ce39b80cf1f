# The Python example denied a committed command

**Found by** an independent test of the examples, by a model. Once another process had opened the session, `has` said no to a
command that was committed. The dispatcher would then advise ending the session, which doubles every order.

**Cause.** One code stands for "other bytes" and for "another turn". **Fix.** It asks without a turn.

**Test.** `TestPythonSessionDeniesNoCommandOnceItIsShutOut`.
