package tidewater

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// Command is a committed command.
type Command struct {
	// Index is its place in the one order. Indexes start at 1 and have no holes.
	Index uint64
	// Epoch names the history that it belongs to. It changes when the cluster is formatted
	// or restored, and for the commands that follow a blackout of most cores.
	Epoch uint64
	// Client submitted the command, as its Seq-th.
	Client, Seq uint64
	// GroupEnd is the index of its group's last command, or 0 outside a group of several. Apply a group's commands
	// together, and store no position between them. [Reader.Keys] may leave out that last one, but no batch or update ends within a group.
	GroupEnd uint64
	// Sender is the name in the credentials that submitted it. It is empty for a command from a log of formats 1 to 4.
	Sender string
	// Key is the command's key, if it has one. It is lent or kept as Data is.
	Key []byte
	// Data is what was submitted.
	Data []byte
	// Time is when the cores ordered it, in UTC. It is the same at every receiver,
	// and never falls from one command to the next; many commands may share one.
	// It is the zero Time for a command from a log of format 1.
	Time time.Time
	// LeaseTime is for leases and timeouts. No wall clock moves it: whoever sees it d
	// past this command's does so at least d/(1+[MaxLeaseDrift]) after the command was
	// submitted. It is the same at every receiver and never falls, but it is no date, since
	// it leaves out time that no core ran through. It is zero for a command from a log
	// of format 1 or 2, and starts from the last Time of such a log.
	LeaseTime time.Time
	// Restores is 0 until the cluster is restored from a backup, and rises at each restore. It is no count. It is
	// the same at every receiver. Where it rises, commands and lease time that others have seen may be missing.
	Restores uint64
	// Proof is that of the position after it.
	Proof string
	// Format is the one that was in force when it was ordered, or 0 for formats 1 to 4. The rules of leases go by it.
	Format int
}

// MaxLeaseDrift is the share by which LeaseTime may run fast. That is the error of the cores'
// monotonic clocks: millionths as a rule, and this much while Linux slews a clock at its fastest.
const MaxLeaseDrift = 0.1

// Next returns the position after c. An application that stores it together
// with c's effects sees each command exactly once across its own crashes.
func (c Command) Next() Position { return Position{Index: c.Index + 1, Epoch: c.Epoch, Proof: c.Proof} }

// Update is what a subscription learns at once: commands, or that time has passed without any.
type Update struct {
	// Commands is empty in an idle stream, and where [Reader.Keys] has left out all.
	Commands []Command
	// Time is the stream's time, and that of Commands. No later command has an earlier one.
	Time time.Time
	// LeaseTime is likewise, as in [Command]. It never falls within a subscription: see [Reader.SubscribeUpdates].
	LeaseTime time.Time
	// Restores is likewise, as in [Command].
	Restores uint64
	// Next is the position after the update.
	Next Position
}

// Position is where a subscription starts. The zero Position is the beginning.
type Position struct {
	// Index is the first index wanted.
	Index uint64
	// Epoch is that of the command before Index. With it, a subscription fails
	// with an [EpochError] rather than go on in another history. 0 accepts any.
	Epoch uint64
	// Proof is that of the same command: up to 512 letters, digits, '-' or '_'. With it, a
	// subscription goes on in any history that has the same commands, whatever their epoch is now,
	// and in no other, and learns from which index to undo. It may be empty.
	// It is ignored without an Epoch, or beside an Index that it is not for.
	Proof string
}

// From returns the position of an index, in whichever history is current. If it answers an [EpochError]
// that this process has got, a subscription gives it that error's KeptEpoch and KeptProof.
func From(index uint64) Position { return Position{Index: index} }

// TrimmedError ends a subscription whose next index an operator has deleted.
// Its field Oldest is the oldest index left, and Archive the location of a registered archive, if there is one.
type TrimmedError = subscribe.TrimmedError

// LostError ends a subscription whose next command is damaged on every core. Its
// field Next is the first index after the damage.
type LostError = subscribe.LostError

// EpochError ends a subscription when the cluster has lost commands that the subscriber may
// have seen: it was restored, formatted again, or put back from copies of its disks. Its field
// FirstIndex is the first index that may differ, and Epoch is the new epoch. Once you have undone those commands, go on
// from Position{Index: e.FirstIndex, Epoch: e.KeptEpoch(), Proof: e.KeptProof()}, so that you hear of a restore that goes further back.
//
// Some of those commands may come back under the new epoch, so look for one before you submit it again. Only the field
// Gone, which [Client.Await] sets, says that a command is known to be undone.
type EpochError = history.EpochError

// UnknownHistoryError ends a subscription if nothing shows which of the subscriber's commands the cluster has, as when
// the position has no proof and the cluster does not recall its epoch. It may have all of them, or none. Its field Was is
// the position's epoch, and Epoch the cluster's. A state that is built anew, from a snapshot or from index 1, is right.
type UnknownHistoryError = history.UnknownHistoryError

// ErrBadProof refuses a [Position] whose Proof is cut short or changed.
var ErrBadProof = history.ErrBadProof

// ErrSubscriptionClosed ends the subscriptions of a closed [Receiver] or
// [Subscriber].
var ErrSubscriptionClosed = subscribe.ErrClosed

// ErrStalled ends a subscription whose next command exists, and has not come for a minute or more
// while the receiver heard the cores. A [Subscriber] first tries all its nodes. A partition never causes it.
var ErrStalled = subscribe.ErrStalled

// ErrTooManySubscriptions refuses a [Receiver]'s 257th open subscription, and ends
// one of a [Subscriber] whose nodes have all been full for 40 s.
var ErrTooManySubscriptions = subscribe.ErrTooMany

// Reader gives a [Receiver] or a [Subscriber] its ways to subscribe. Named, Keys, ForApplication,
// FromSnapshot, SnapshotIfBehind and SnapshotIfTrimmed each return a copy with one more choice made.
type Reader struct {
	source    subscribe.Source
	readIndex current.ReadFunc
	cluster   string // its id
	// board is nil unless the receiver is in this process.
	board  *progress.Board
	name   *string // nil for none
	worker *string // nil for no id
	// The snapshots of application go to restore when use says so.
	application *string // nil for the unnamed line
	snapshots   subscribe.Snapshots
	use         v1.SnapshotUse
	restore     RestoreFunc
	// beyond is how many commands a snapshot must spare the reader, at least.
	beyond uint64
	keys   stream.Prefixes
}

// Subscribe yields every committed command from a position on, in order, and
// waits for more. It rides out failures of nodes and links. It ends when the
// loop is left, or after it has yielded an error: that of ctx, a
// [*TrimmedError], a [*LostError], an [*EpochError], an [*UnknownHistoryError], [ErrStalled] or [ErrSubscriptionClosed].
//
// Each command's Data is the caller's to keep. A slow loop delays nobody else.
func (r Reader) Subscribe(ctx context.Context, from Position) iter.Seq2[Command, error] {
	return func(yield func(Command, error) bool) {
		var subscription *subscribe.Subscription
		ctx := subscribe.OnOpened(ctx, func(s *subscribe.Subscription) { subscription = s })
		for batch, err := range r.batches(ctx, from, true) {
			if err != nil {
				yield(Command{}, err)
				return
			}
			for _, command := range batch {
				if !yield(command, nil) {
					return
				}
				if command.GroupEnd <= command.Index {
					subscription.Applied(command.Index + 1)
				}
			}
		}
	}
}

// SubscribeBatches is Subscribe for the highest rates, and for applications
// that apply many commands in one transaction. It yields the commands that
// arrived together, at least one, and copies and allocates nothing for them.
// No batch ends within a group.
//
// The batch and its Data are lent: read them only, and only until the loop's
// body returns.
func (r Reader) SubscribeBatches(ctx context.Context, from Position) iter.Seq2[[]Command, error] {
	return r.batches(ctx, from, false)
}

// SubscribeUpdates is SubscribeBatches for applications that act on time. While
// the stream is idle it yields updates without commands: every second at first,
// and after some minutes every ten seconds. Which of those a subscriber gets may
// differ from one receiver to the next. Commands are lent, as batches are.
//
// A restore, or copies of the disks, take the cluster's lease time back to their last block, also if no
// command is lost. LeaseTime then stands still until that has caught up. A command that comes meanwhile
// could renew a lease that the application has seen expire, so it ends the subscription with an [*EpochError].
func (r Reader) SubscribeUpdates(ctx context.Context, from Position) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		var leaseTime time.Time
		var leaseEpoch uint64
		var next Position
		keepsLeases := subscribe.KeepsLeases(ctx)
		for update, err := range r.updates(ctx, from, false) {
			switch {
			case err != nil, !keepsLeases:
			case !update.LeaseTime.Before(leaseTime):
				leaseTime, leaseEpoch = update.LeaseTime, update.Next.Epoch
			case len(update.Commands) == 0:
				update.LeaseTime = leaseTime
			default:
				undone := r.noteUndo(Position{}, history.NewEpochError(leaseEpoch, update.Next.Epoch, history.Position(next)))
				update, err = Update{}, fmt.Errorf("lease time was taken back: %w", undone)
			}
			next = update.Next
			if !yield(update, err) || err != nil {
				return
			}
		}
	}
}

func (r Reader) batches(ctx context.Context, from Position, copyData bool) iter.Seq2[[]Command, error] {
	return func(yield func([]Command, error) bool) {
		for update, err := range r.updates(ctx, from, copyData) {
			if (err != nil || len(update.Commands) > 0) && !yield(update.Commands, err) {
				return
			}
		}
	}
}

func (r Reader) updates(ctx context.Context, from Position, copyData bool) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		from := r.asKept(from) // zero once a command is applied
		subscription, err := r.open(ctx, from)
		if err != nil {
			yield(Update{}, err)
			return
		}
		defer subscription.Close()
		subscription.Opened(ctx)
		commands, err := r.withSnapshots(subscription)
		if err != nil {
			yield(Update{}, err)
			return
		}
		var batch []Command
		var senders subscribe.Senders
		subscription.ReadWith(func(run subscribe.Run) bool {
			if copyData && len(r.keys) == 0 {
				run.Signed = run.Clone()
			}
			batch = batch[:0]
			at, leaseAt, epoch := run.Time.UTC(), run.Lease.Time.UTC(), run.EpochNumber()
			for index, e := range run.Commands {
				if copyData && len(r.keys) > 0 {
					e.Key, e.Data = bytes.Clone(e.Key), bytes.Clone(e.Data)
				}
				batch = append(batch, Command{Index: index, Epoch: epoch, Client: uint64(e.Client), Seq: e.Seq, Data: e.Data,
					Sender: senders.Name(e.Client, e.Sender), Key: e.Key, Time: at, LeaseTime: leaseAt,
					GroupEnd: e.GroupEnd, Restores: run.Restores, Proof: run.Proof, Format: int(run.Format)})
			}
			return uint64(len(batch)) == run.NextIndex()-run.From || run.WellFormed()
		})
		for {
			run, err := commands.next(ctx)
			if err != nil {
				yield(Update{}, r.noteUndo(from, err))
				return
			}
			update := Update{
				Commands: batch, Time: run.Time.UTC(), LeaseTime: run.Lease.Time.UTC(), Restores: run.Restores,
				Next: Position{Index: run.NextIndex(), Epoch: run.EpochNumber(), Proof: run.Proof},
			}
			if !yield(update, nil) {
				return
			}
			subscription.Applied(run.NextIndex())
			if from.Epoch != 0 && len(batch) > 0 {
				r.closeUndo(from)
				from = Position{}
			}
		}
	}
}
