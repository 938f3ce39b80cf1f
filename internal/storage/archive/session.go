package archive

// A session is a writer's work between two failures. It begins by finding out where the archive stands.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

type session struct {
	*Writer
	// epoch is as the session found it.
	*epoch
	head Head
	// resumeAfter is the last point that the archive had in common with the source.
	resumeAfter Point
	// stored says that the session has added a run, and rolledBack that the store has since lost it.
	stored, rolledBack atomic.Bool

	// told is what the Registry last took from this session, or nil. reporting is full during each report.
	told      *word
	reporting chan struct{}
	// passing is full during an exchange of the token, and guards the Writer's pass.
	passing chan struct{}
	// toldOfDoubt logs a Standing's Doubt.
	toldOfDoubt sync.Once

	// Each of these belongs to one of the session's jobs.
	noted     noted
	expiredAt time.Time
	scrubbed  Point
	spoiled   map[string]step      // the runs that are known to be damaged
	extras    map[string]time.Time // when each snapshot or list of revocations was found to be stored
	refilled  map[uint64]bool      // the last blocks of the runs that it has copied again
	unmended  bool                 // whether the survey has failed to copy what the source may have
	trusted   []byte               // the revocations by which the archive's end was last judged
	sighted   []stream.Snapshot
	copied    []stream.Snapshot             // the replaced ones of which the Registry was last told
	missed    map[stream.Snapshot]time.Time // when no core had a replaced one

	mu sync.Mutex // guards the fields below
	// last is the header at tip, or zero if no run has it. tip is how far the archive goes, in the branch in.
	last stream.Header
	tip  Point
	in   branchName
	// checkpointed is the newest checkpoint, and skipped the end of the last gap.
	checkpointed, skipped Point
}

func (w *Writer) begin(ctx context.Context, current bool) (*session, error) {
	// The cores come first, so that no archive is made for a cluster that cannot be reached.
	head, manifest, err := w.ask(ctx, current)
	if err == nil {
		err = w.checkOwner(ctx, manifest)
	}
	if err == nil {
		err = w.identify(ctx)
	}
	if errors.Is(err, errOtherID) && w.claimed.Load() > 1 &&
		w.Registry.Report(ctx, w.id, manifest.Bootstrap.Epoch.Number, stream.Header{}, err.Error()) == nil {
		w.claimed.Store(0)
	}
	if err != nil {
		return nil, err
	}
	s := &session{
		Writer: w, head: head, scrubbed: pointBefore(head.First), spoiled: map[string]step{},
		missed: map[stream.Snapshot]time.Time{}, passing: make(chan struct{}, 1),
		extras: map[string]time.Time{}, refilled: map[uint64]bool{}, reporting: make(chan struct{}, 1),
	}
	s.epoch, err = loadEpoch(ctx, w.Store, manifest)
	if err == nil && w.Shorten {
		err = w.shortenSpan(ctx)
	}
	if err == nil {
		err = s.checkRank(ctx)
	}
	if err == nil {
		err = s.resume(ctx)
	}
	if err == nil { // Readers take no notice of a new epoch until now, when it has its start.
		err = w.ensureManifest(ctx, manifest.folder(), head.Manifest)
	}
	return s, err
}

func (w *Writer) ensureManifest(ctx context.Context, folder epochFolder, manifest Signed) error {
	for _, name := range folder.manifests() {
		_, err := readManifestCopy(ctx, w.Store, folder, name)
		if isA[*DamageError](err) {
			err = put(ctx, w.Store, name, manifest.wrapped(stream.Format5))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) ask(ctx context.Context, current bool) (Head, Manifest, error) {
	head, err := w.Source.Head(ctx, current)
	if err != nil {
		return head, Manifest{}, err
	}
	if err := head.Last.Format.Check(); err != nil {
		return head, Manifest{}, &RefusedError{err}
	}
	manifest, err := decodeManifest(head.Manifest)
	return head, manifest, err
}

// checkOwner refuses an archive of another cluster.
func (w *Writer) checkOwner(ctx context.Context, m Manifest) error {
	folders, err := listAll(ctx, w.Store, "", parseEpoch)
	for _, folder := range folders {
		theirs, err := readManifest(ctx, w.Store, folder)
		switch {
		case isA[*DamageError](err):
		case err != nil:
			return err
		case theirs.Cluster != m.Cluster:
			return refuse("%s is an archive of the cluster %.80q, and not of %s", w.Store, theirs.Cluster, m.Cluster)
		case !bytes.Equal(theirs.Authority, m.Authority):
			return refuse("%s cannot hold both signed objects, from running cores, and unsigned ones, from a data folder; "+
				"make a new archive", w.Store)
		}
	}
	return err
}

// resume finds where to go on, and gives the epoch a start if it needs one.
func (s *session) resume(ctx context.Context) error {
	branch, common, err := s.lastInCommon(ctx)
	if err != nil {
		return err
	}
	if s.noted.receipt, err = has(ctx, s.store, s.receipt()); err != nil {
		return err
	}
	if s.noted.receipt { // Of two first writers, one may have put the mark after the other had emptied it.
		if err := emptyNewMark(ctx, s.store); err != nil {
			return err
		}
	}
	newest, err := s.lastRun(ctx, s.forks[len(s.forks)-1])
	if err != nil {
		return err
	}
	untouched := !s.noted.receipt && s.reached.Number == 0 && len(s.forks) == 1 && newest == runName{}
	wentBack := s.head.Last.Branch.Number > s.begins.rank && common.Block > 0 && common.Block < s.begins.first.Block
	if untouched || wentBack {
		if err := s.startAtSource(ctx, s.head.Last.Branch.Number, untouched); err != nil {
			return s.makeRoom(ctx, err)
		}
	}
	s.resumeAfter = later(s.bounds().first, common)
	s.tip, s.in = s.resumeAfter, branch
	if branchOf(s.reached) == branchOf(s.head.Last) && s.reached.Number > s.tip.Block {
		s.logger().Warn("the archive has lost its last objects; copying them again", "lacks",
			Gap{s.tip, pointOf(s.reached)}.String())
	}
	if err := s.checkAgainstClaim(ctx); err != nil {
		return err
	}
	s.withdrawClaim(ctx, s.tip)
	h, err := s.history(ctx, s.in, s.tip)
	if err != nil {
		return err
	}
	checkpoints, err := h.Checkpoints(ctx)
	if err != nil {
		return err
	}
	if n := len(checkpoints); n > 0 {
		stored, err := has(ctx, s.store, checkpoints[n-1].String()+receiptSuffix)
		if err != nil {
			return err
		}
		if stored {
			s.checkpointed = later(s.checkpointed, checkpoints[n-1].Point)
		}
	}
	for _, gap := range s.accepted {
		s.skipped = later(s.skipped, gap.End)
	}
	s.last, err = h.Header(ctx, s.tip.Block)
	if isA[*DamageError](err) {
		s.Repair, err = true, nil
	}
	return err
}

// lastInCommon goes back through the source's branches, to the first of which the archive has a run.
func (s *session) lastInCommon(ctx context.Context) (branchName, Point, error) {
	branch, limit := branchOf(s.head.Last), Point{Block: Forever}
	for {
		last, err := s.lastRun(ctx, branch)
		if err != nil || last != (runName{}) {
			return branch, earlier(last.end, limit), err
		}
		if branch.fork().Block == 0 {
			return branch, Point{}, nil
		}
		limit = branch.fork()
		before := s.parentOf(branch)
		err = s.Source.Runs(ctx, Range{s.Epoch, limit.Block, limit.Block}, func(signed Signed, _ uint64) error {
			r, err := s.decodeRun(signed)
			if err == nil {
				before = branchOf(r.last())
			}
			return err
		})
		if err != nil && !isA[*LackError](err) {
			return branch, limit, err
		}
		if before.number >= branch.number {
			return branch, limit, errOtherHistory
		}
		if limit.Block < s.begins.first.Block && branch.number > s.begins.rank {
			return before, limit, nil
		}
		branch = before
	}
}

// startAtSource has the epoch begin where the source does. untouched says that it seems never to have had a block.
func (s *session) startAtSource(ctx context.Context, rank uint64, untouched bool) error {
	a, err := openOrEmpty(ctx, s.store)
	if err == nil {
		err = s.holdSource(ctx, len(a.epochs) == 0 || slices.Equal(a.epochs, []epochFolder{s.epochFolder}))
	}
	if err != nil {
		return err
	}
	begins := start{rank, pointBefore(s.head.First), pointBefore(s.head.Oldest)}
	if untouched {
		err = s.checkBeginning(ctx, a, begins.oldest)
	}
	if err == nil && begins.first.Block > 0 {
		err = s.storeCheckpoint(ctx, begins.first.Block)
	}
	if err == nil && s.reached.Number == 0 {
		begins, err = s.joinedToPast(ctx, a, begins)
	}
	if err == nil && s.reached.Number == 0 {
		err = s.writeEnd(ctx, stream.Header{})
	}
	if err == nil && untouched && begins.oldest.Block > 0 {
		err = s.markFirst(ctx, begins)
	}
	if err == nil {
		err = put(ctx, s.store, s.start(begins), nil)
	}
	if err != nil {
		return err
	}
	started, err := loadEpoch(ctx, s.store, s.Manifest) // Another writer's start may be higher.
	if err == nil {
		s.epoch = started
	}
	return err
}

// joinedToPast moves a restored epoch's start back to where the earlier epochs end, so that a trim since the
// restore is a gap like any other.
func (s *session) joinedToPast(ctx context.Context, a *Archive, begins start) (start, error) {
	past, err := a.inheritedBy(ctx, s.epoch)
	if past == nil || past.End.Block >= begins.oldest.Block {
		return begins, err
	}
	if past.End.NextIndex == begins.oldest.NextIndex && begins.oldest.Block < s.Bootstrap.Opener.Number {
		last := past.parts[len(past.parts)-1] // It may have the empty blocks that the restore kept.
		if run, err := last.lastRun(ctx, last.of); err != nil || run.end.Block >= begins.oldest.Block {
			return begins, err
		}
	}
	end := Point{Block: past.End.Block, NextIndex: past.End.NextIndex}
	if end.Block < begins.first.Block {
		err = s.passOver(ctx, Gap{end, begins.first}, &LackError{End: begins.first, Trimmed: true})
	}
	return start{begins.rank, earlier(begins.first, end), end}, err
}

// holdSource has the cores keep all that they have, if the archive is registered, and then asks again what that is.
func (s *session) holdSource(ctx context.Context, isFirstEpoch bool) error {
	if s.Registry == nil {
		return nil
	}
	// Restored cores recall how far it had come in the epoch before. A new archive must not report, or it would seem emptied.
	if s.Bootstrap.Epoch.Parent != 0 && (!isFirstEpoch || s.claimed.Load() > 0) {
		if err := s.report(ctx, stream.Header{}, ""); err != nil {
			return err
		}
	}
	head, manifest, err := s.ask(ctx, false)
	if err != nil {
		return err
	}
	if manifest.folder() != s.epochFolder || head.Last.Branch != s.head.Last.Branch {
		return errOtherHistory
	}
	if head.Last.Number >= s.head.Last.Number {
		s.head = head
	}
	return nil
}

func (e *epoch) writeEnd(ctx context.Context, last stream.Header) error {
	return put(ctx, e.store, e.end(), Signed{Content: last.Append(nil)}.wrapped(stream.Format5))
}

// reach returns the header of the archive's last block, or the zero one.
func (s *session) reach() stream.Header {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// current returns the source's history, as the archive has it now.
func (s *session) current(ctx context.Context) (*History, error) {
	s.mu.Lock()
	branch, tip := s.in, s.tip
	s.mu.Unlock()
	e, err := loadEpoch(ctx, s.store, s.Manifest)
	if err != nil {
		return nil, err
	}
	return e.history(ctx, branch, later(e.bounds().first, tip))
}
