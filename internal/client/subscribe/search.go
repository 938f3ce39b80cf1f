package subscribe

// A subscription looks for the block that its proof names: once before it returns anything, and
// again whenever its epoch is refused.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// searchPatience is how long a search follows a history that has gone idle short of the
// reader's index. It is of use only if the clocks have gone back: else the first new block ends it.
const searchPatience = 5 * stream.Promise

// errOvertaken ends a search whose history has given way to another.
var errOvertaken = errors.New("the history has changed during the search")

// search is a look for the block of a position's last command. It outlasts a context, but not the
// history of its doubt or its held block, since those say nothing of another.
type search struct {
	// last is that command's index.
	last  uint64
	proof stream.Proof
	// doubt is what the epoch says, or nil if it has passed.
	doubt *doubt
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
			err = s.admit(block)
		}
		d, doubted := errors.AsType[*doubt](err) // another node's error is none, for that has had the proof
		if sought := s.at.Proof != "" && (doubted || err == nil && s.unproved); !sought {
			return block, told(err)
		}
		proof, _ := s.at.ReadProof() // Open has checked it
		if node, can := s.bare.(Recaller); can && !doubted && node.Recalls(proof) {
			s.unproved, s.proved = false, true
			return block, nil
		}
		s.search = &search{last: s.at.Index - 1, proof: proof, doubt: d, held: block.Clone()}
	}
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

// awaited returns the index whose block the subscription waits for.
func (s *Subscription) awaited() uint64 {
	if s.search != nil && s.search.witness != nil {
		return s.search.witness.at.Index
	}
	return s.at.Index
}

func (s *Subscription) admit(block *stream.Signed) error {
	admitted, err := s.at.Admits(block.Epoch, block.Branch)
	if err == nil && !admitted && s.at.Index > 1 { // the node is past the subscriber's epoch, and this history never was in it
		return &doubt{EpochError{Was: s.at.Epoch, Epoch: block.EpochNumber(), FirstIndex: 1}, lineageOf(block)}
	}
	return err
}

// finishSearch gives the position the epoch that its last command has now, or returns what to undo.
// It returns neither a block nor an error if the cursor is to be asked again.
func (s *Subscription) finishSearch(ctx context.Context) (held *stream.Signed, err error) {
	q, source, in := s.search, s.beside, s.search.lineage()
	if s.bridge.spans(q.last) {
		source, in = s.bridge, lineage{} // An archive may be of another history than the node, and makes nobody wait.
	}
	found, err := q.find(ctx, source, in)
	gone, overtaken := isGone(err) || errors.Is(err, ErrEnd), errors.Is(err, errOvertaken)
	if err != nil && !gone && !overtaken {
		return nil, err
	}
	defer q.close()
	s.search = nil
	proved := found != nil && found.Lease.Trail == q.proof.Trail
	switch {
	case overtaken:
		return nil, nil
	case q.doubt == nil && (proved || gone):
	case q.doubt == nil && isMiscopied(q.proof, found.Header):
		return nil, ErrBadProof
	case q.doubt == nil: // nothing tells where the histories part
		return nil, &EpochError{Was: s.at.Epoch, Epoch: q.held.EpochNumber(), FirstIndex: 1}
	case proved && found.EpochNumber() != s.at.Epoch:
		s.at.Epoch = found.EpochNumber()
	default:
		return nil, told(q.doubt)
	}
	s.unproved, s.proved = false, proved
	return q.held, nil
}

func (q *search) lineage() lineage {
	if q.held != nil {
		return lineageOf(q.held)
	}
	return q.doubt.lineage
}

// find returns the block that holds the last command's index, or nil if the history has gone on without it.
func (q *search) find(ctx context.Context, source Source, in lineage) (_ *stream.Signed, err error) {
	if q.held != nil && Holds(q.held.Header, q.last) {
		return q.held, nil
	}
	from := q.last
	if q.held == nil { // the history may end sooner, which only its newest blocks can show
		from = min(from, max(q.doubt.FirstIndex, q.doubt.newestFork()))
	}
	for {
		if q.witness == nil {
			if q.witness, err = Open(source, Position{Index: from}); err != nil {
				return nil, err
			}
		}
		q.witness.at = in.position(q.witness.at.Index)
		run, err := q.witness.next(ctx)
		if trimmed, is := errors.AsType[*TrimmedError](err); is && trimmed.Oldest <= q.last {
			q.close()
			from = trimmed.Oldest
			continue
		}
		switch {
		case isA[*EpochError](err), err == nil && in.precedes(lineageOf(run.Signed)):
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
