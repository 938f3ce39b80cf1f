package subscribe

// A subscription looks for the block that its proof names: once before it returns anything, and
// again whenever the forks refuse its position.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// searchPatience is how long a search follows a history that has gone idle short of the
// reader's index. It is of use only if the clocks have gone back: else the first new block ends it.
const searchPatience = 5 * stream.DeliveryDeadline

// errOvertaken ends a search whose history has given way to another.
var errOvertaken = errors.New("the history has changed during the search")

// search is a look for the block of a position's last command. It outlasts a context, but not the
// history of its refusal or its held block, since those say nothing of another.
type search struct {
	// last is that command's index.
	last  uint64
	proof history.Proof
	// refusal is what the forks say, or nil if they admit the position.
	refusal *history.RefusalError
	// held is a copy of the block at the position, if that has come. The cursor's loan ends with each call of Next.
	held    *stream.Signed
	witness *Subscription
	idleAt  time.Time
}

// block returns the next block of the subscriber's own history.
func (s *Subscription) block(ctx context.Context) (*stream.Signed, error) {
	for {
		if s.search != nil {
			if held, err := s.finishSearch(ctx); held != nil || err != nil {
				return held, err
			}
		}
		block, err := s.cursor.Block(ctx, s.at)
		if err == nil {
			err = s.at.Prove(block.Epoch, block.Branch)
		}
		refusal, refused := errors.AsType[*history.RefusalError](err) // another node's error is none, for that has had the proof
		if !refused && (err != nil || !s.unproved) {
			return block, err
		}
		proof := s.proof()
		if proof.Trail == 0 {
			return block, history.Final(err)
		}
		if node, can := s.bare.(Recaller); can && !refused && node.Recalls(proof.Proof) {
			s.unproved, s.proved = false, true
			return block, nil
		}
		s.search = &search{last: s.at.Index - 1, proof: proof, refusal: refusal, held: block.Clone()}
	}
}

// proof returns that of the position. If it names no block, the node may know which one the subscriber has read.
func (s *Subscription) proof() history.Proof {
	proof, _ := s.at.ReadProof() // Open has checked it
	if node, can := s.bare.(Witness); can && proof.Trail == 0 {
		proof.Proof = node.Delivered(s.at)
	}
	return proof
}

// Check returns the error, if any, with which a subscription would end before its first command.
func Check(ctx context.Context, source Source, at Position) error {
	s, err := Open(source, at)
	if err != nil {
		return err
	}
	defer s.Close()
	_, err = s.block(ctx)
	return err
}

// Awaited returns the index whose block the subscription waits for.
func (s *Subscription) Awaited() uint64 {
	if s.search != nil && s.search.witness != nil {
		return s.search.witness.at.Index
	}
	return s.at.Index
}

// finishSearch gives the position the epoch that its last command has now, or returns what to undo.
// It returns neither a block nor an error if the cursor is to be asked again.
func (s *Subscription) finishSearch(ctx context.Context) (held *stream.Signed, err error) {
	q, source, in := s.search, s.beside, s.search.lineage()
	if s.bridge.spans(q.last) {
		source, in = s.bridge, history.Lineage{} // An archive may be of another history than the node, and makes nobody wait.
	}
	found, err := q.find(ctx, source, in)
	gone, overtaken := isGone(err) || errors.Is(err, ErrEnd), errors.Is(err, errOvertaken)
	if err != nil && !gone && !overtaken {
		return nil, err
	}
	defer q.close()
	s.search = nil
	proved := found != nil && q.proof.Matches(found.Header)
	switch {
	case overtaken:
		return nil, nil
	case q.refusal == nil && (proved || gone):
	case q.refusal == nil:
		return nil, s.at.Mismatch(found.Epoch, found.Header)
	case proved && found.EpochNumber() != s.at.Epoch:
		s.at.Epoch = found.EpochNumber()
	default:
		return nil, history.Final(q.refusal)
	}
	s.unproved, s.proved = false, proved
	return q.held, nil
}

func (q *search) lineage() history.Lineage {
	if q.held != nil {
		return history.Of(q.held)
	}
	return q.refusal.By
}

// find returns the block that holds the last command's index, or nil if the history has gone on without it.
// The zero lineage stands for any history.
func (q *search) find(ctx context.Context, source Source, in history.Lineage) (_ *stream.Signed, err error) {
	if q.held != nil && Holds(q.held.Header, q.last) {
		return q.held, nil
	}
	from := q.last
	if q.held == nil { // the history may end sooner, which only its newest blocks can show
		proven, _ := history.ProvenBefore(q.refusal)
		from = min(from, max(proven, q.refusal.By.NewestFork()))
	}
	for {
		if q.witness == nil {
			if q.witness, err = Open(source, Position{Index: from}); err != nil {
				return nil, err
			}
		}
		q.witness.at = in.Position(q.witness.at.Index)
		run, err := q.witness.next(ctx)
		if trimmed, is := errors.AsType[*TrimmedError](err); is && trimmed.Oldest <= q.last {
			q.close()
			from = trimmed.Oldest
			continue
		}
		switch {
		case history.Refuses(err), err == nil && in.Number() != 0 && history.Of(run.Signed).Number() > in.Number():
			return nil, errOvertaken
		case err != nil:
			return nil, err
		case Holds(run.Header, q.last):
			return run.Signed, nil
		case q.held != nil: // the block exists, and is yet to come
		case run.Time > q.proof.Time:
			return nil, nil
		case run.Count == 0:
			if q.idleAt = cmp.Or(q.idleAt, time.Now()); time.Since(q.idleAt) > searchPatience {
				return nil, nil
			}
		}
	}
}

// close frees the witness. q may be nil.
func (q *search) close() {
	if q != nil && q.witness != nil {
		q.witness.Close()
		q.witness = nil
	}
}
