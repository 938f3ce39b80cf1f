# Subscriptions: no queue, and never two histories

**The problem.** Many applications at different positions share one receiver. None may slow relaying or another, cost
memory by lagging, or see a gap, a repeat or a second history.

## A subscription is a position

The usual design gives each subscriber a channel that the receiver fills. Then a slow one needs either a queue without
a bound, or a second path for when it falls off. Here the subscriber's own goroutine takes its next block from the
gossip machine's cache, and is signalled if there was none. One behind the cache makes the machine pull history, by the
same code that serves a returning region. A stalled subscriber pins one block. The test stalls three for longer than
the cache reaches, and then expects every command.

Embedded receivers, cores' logs and remote nodes all sit behind one `Cursor`. `Subscription.Next` checks the index and
the epoch of whatever a cursor returns, so a defect below it can end a subscription but not corrupt one.

A remote `Subscriber` asks for signed blocks and checks them itself. That costs a second signature check, and means
that a receiver's credentials cannot make even its own applications obey an invented command.

## Epochs

A restore from backup reuses indexes. Three rules were weighed for a subscriber of the older epoch:

| rule | verdict |
| --- | --- |
| Compare the epoch only while connected | An application that was down during the restore mixes two histories |
| Always fail | Safe, but a depot that had not yet reached the lost part is rebuilt for nothing |
| Fail if its stored position is past the epoch's first index | Chosen. `Command.Next()` carries the epoch, so storing it is no extra step |

The check runs while waiting too. After a restore the subscriber's index usually does not exist, and a check on
delivery alone would stay silent until the new history had grown that long.

**A wrong guess:** that an epoch's first index always refers to the epoch numbered just before it. An operator can
restore a backup of epoch 1 as epoch 3, and then it says nothing about epoch 2. Such a restore now records index 1.
