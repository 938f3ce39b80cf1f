package archive

// A writer replaces what has gone from the archive, or is damaged, for as long as the source has it.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// scrubBytes is how much a survey reads back, unless the writer is to repair. The first begins with
// what the source will delete next, and each goes on from the last.
const scrubBytes = 64 << 20

// survey finds missing objects by their names, and damaged ones among those that it reads back. It fails if
// any stays so.
func (s *session) survey(ctx context.Context) error {
	if err := s.checkID(ctx); err != nil {
		return err
	}
	if err := s.ensureManifest(ctx, s.epochFolder, s.head.Manifest); err != nil {
		return err
	}
	h, err := s.current(ctx)
	if err != nil {
		return err
	}
	e := h.parts[0].epoch
	var failures []error
	s.unmended = false
	for hole, err := range h.steps(ctx, h.First) {
		if err != nil {
			return err
		}
		if !hole.isHole() || hole.gapError().Accepted {
			continue
		}
		if err := e.confirm(ctx, hole.gapError(), hole.End.Block); IsLoss(err) {
			failures = append(failures, s.refill(ctx, hole))
		} else if !isA[*ExpiredError](err) {
			return err
		}
	}
	v, err := s.scrub(ctx, h)
	if err != nil {
		return err
	}
	for _, found := range v.spoiled {
		s.spoiled[s.run(found.part.of, found.name)] = found
	}
	for _, name := range slices.Sorted(maps.Keys(s.spoiled)) {
		if err := s.replace(ctx, h, s.spoiled[name]); err != nil {
			failures = append(failures, err)
		} else {
			delete(s.spoiled, name)
		}
	}
	if !s.unmended && !s.rolledBack.Load() {
		s.lacking.Store(false)
	}
	if s.Repair {
		failures = append(failures, s.mendEarlierEpochs(ctx))
	}
	failures = append(failures,
		mendKept(ctx, s, v, e.checkpoints(), e.parseCheckpoint, CheckpointName.String, s.mendCheckpoint),
		mendKept(ctx, s, v, e.snapshots(), parseSnapshot, e.snapshot, s.copySnapshot),
		s.mendRevocations(ctx))
	if folder, is := s.store.(Folder); is {
		failures = append(failures, folder.tidy())
	}
	err = errors.Join(failures...)
	s.Repair = s.Repair && err != nil
	return err
}

func (s *session) scrub(ctx context.Context, h *History) (*verifier, error) {
	e := h.parts[0].epoch
	if s.Repair {
		v := &verifier{budget: math.MaxInt64}
		return v, v.checkEpoch(ctx, e)
	}
	v, report := &verifier{budget: scrubBytes}, new(EpochReport)
	var err error
	s.scrubbed, err = v.checkRuns(ctx, h, later(h.First, s.scrubbed), report)
	if err != nil || v.budget <= 0 {
		return v, err
	}
	s.scrubbed = Point{}
	return v, errors.Join(v.checkSnapshots(ctx, e, report), v.checkCheckpoints(ctx, e, report))
}

// refill saves all that the source still has of a stretch, even if it must fail for the rest.
func (s *session) refill(ctx context.Context, lost step) error {
	s.logger().Warn("an object is missing or damaged; copying it again", "lacks", lost.String())
	head, err := s.Source.Head(ctx, false)
	if err != nil || lost.End.Block >= head.First.Number {
		s.lacking.Store(true)
		s.withdrawClaim(ctx, lost.After)
	}
	var lacked error
	err = s.copyBlocks(ctx, lost.After, stream.Header{}, lost.End,
		func(last stream.Header) { s.refilled[last.Number] = true },
		func(gap Gap, lack *LackError) error {
			lacked = cmp.Or(lacked, s.giveUp(ctx, gap, lack))
			return nil
		})
	s.unmended = s.unmended || err != nil
	return cmp.Or(err, lacked)
}

// reachBack has the archive begin where the source does, if a snapshot needs that. The start moves last.
func (s *session) reachBack(ctx context.Context) error {
	head, err := s.Source.Head(ctx, false)
	if err != nil || len(head.Snapshots) == 0 {
		return err
	}
	e, err := loadEpoch(ctx, s.store, s.Manifest)
	if err != nil {
		return err
	}
	stranded := strandedBy(e.begins.first, head)
	if stranded == nil {
		return nil
	}
	begins := start{e.begins.rank + 1, pointBefore(head.First), pointBefore(head.Oldest)}
	err = s.copyBlocks(ctx, begins.first, stream.Header{}, e.begins.first, func(last stream.Header) { s.refilled[last.Number] = true },
		func(_ Gap, lack *LackError) error { return lack })
	if err == nil && begins.first.Block > 0 {
		_, err = s.copyCheckpoint(ctx, begins.first.Block, 0)
	}
	if err == nil {
		err = put(ctx, s.store, s.start(begins), nil)
	}
	if err != nil {
		return fmt.Errorf("%v needs the commands from %d on, which the archive has yet to fetch again: %w", stranded, stranded.from, err)
	}
	return nil
}

// replace copies the blocks of a damaged run again, and then removes it unless that has made it good.
func (s *session) replace(ctx context.Context, h *History, spoiled step) error {
	name := s.run(spoiled.part.of, spoiled.name)
	_, err := s.readRun(ctx, spoiled.part.of, spoiled.name, new(buffers))
	if isMissing(err) || isA[*ExpiredError](err) { // It is now a hole like any other, or given up.
		return nil
	} else if !IsLoss(err) {
		return err
	}
	holds := func(p part) bool { return p.of == spoiled.part.of && spoiled.End.Block <= p.end.Block }
	if !slices.ContainsFunc(h.parts, holds) {
		return &RefusedError{&DamageError{name, errors.New("a blackout has undone its blocks, so no core has them")}}
	}
	spoiled.After = later(spoiled.name.before(), spoiled.part.after)
	if err := s.refill(ctx, spoiled); err != nil {
		return err
	}
	_, err = s.readRun(ctx, spoiled.part.of, spoiled.name, new(buffers))
	if isA[*DamageError](err) {
		return s.store.Delete(ctx, name)
	}
	return err
}

// mendKept copies the objects of a folder again that have only their receipts, or that v has found damaged.
func mendKept[Name comparable](ctx context.Context, s *session, v *verifier, folder string,
	parse func(string) (Name, bool), nameOf func(Name) string, copyAgain func(context.Context, Name) error,
) error {
	expected, err := listWithReceipts(ctx, s.store, folder, parse)
	if err != nil {
		return err
	}
	good := map[string]bool{}
	for object, err := range listed(ctx, s.store, folder, parse) {
		if err != nil {
			return err
		}
		good[nameOf(object)] = true
	}
	damaged := map[string]bool{}
	for _, problem := range v.Problems {
		if damage, is := errors.AsType[*DamageError](problem); is {
			damaged[damage.Name] = true
		}
	}
	var failures []error
	for _, object := range expected {
		name := nameOf(object)
		lost := damaged[name]
		if !lost && !good[name] {
			if lost, err = has(ctx, s.store, name+receiptSuffix); err != nil {
				return err
			}
		}
		if !lost {
			continue
		}
		s.logger().Warn("an object is missing or damaged; copying it again", "lacks", name)
		if err := copyAgain(ctx, object); err != nil {
			failures = append(failures, refuse("the archive's object %s is missing or damaged (%w); "+
				"to give it up, delete it and its receipt", name, err))
		}
	}
	return errors.Join(failures...)
}

func (s *session) mendCheckpoint(ctx context.Context, lost CheckpointName) error {
	name, err := s.copyCheckpoint(ctx, lost.Block, lost.Block-1)
	if err == nil && name != lost {
		err = fmt.Errorf("the log no longer has a checkpoint at block %d", lost.Block)
	}
	return err
}

// mendRevocations puts the source's in place of any that are lost. None is ever taken back, so those
// include all earlier ones.
func (s *session) mendRevocations(ctx context.Context) error {
	for {
		_, err := (&Archive{store: s.store}).Revocations(ctx)
		damage, is := errors.AsType[*DamageError](err)
		if !is {
			return err
		}
		head, err := s.Source.Head(ctx, false)
		if err != nil {
			return err
		}
		s.logger().Warn("an object is missing or damaged; copying it again", "lacks", damage.Name)
		name := revocationsName(sha256.Sum256(head.Revocations))
		err = put(ctx, s.store, name, head.Revocations)
		if err == nil && name != damage.Name {
			err = deleteKept(ctx, s.store, damage.Name)
		}
		if err != nil {
			return err
		}
	}
}

// mendEarlierEpochs does for those what can be done, since no core signs for them any more.
func (s *session) mendEarlierEpochs(ctx context.Context) error {
	a, err := Open(ctx, s.store)
	if err != nil {
		return err
	}
	var failures []error
	for _, folder := range a.before(s.epoch) {
		e, err := a.openEpoch(ctx, folder)
		if err == nil {
			err = s.mendEarlier(ctx, a, e)
		} else if IsLoss(err) {
			err = refuse("%w; to give up that epoch, delete its folder and its receipt", err)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (s *session) mendEarlier(ctx context.Context, a *Archive, e *epoch) error {
	v := &verifier{budget: math.MaxInt64}
	if err := v.checkEpoch(ctx, e); err != nil {
		return err
	}
	failures := []error{e.mendManifest(ctx)}
	for _, lost := range slices.Concat(v.holes, v.spoiled) {
		failures = append(failures, s.writeOff(ctx, lost))
	}
	if slices.Contains(v.Problems, e.lostEnd) {
		failures = append(failures, refuse("%w, and no core knows how far that epoch went; put it back from a copy", e.lostEnd))
	}
	lack := func(context.Context, CheckpointName) error { return errors.New("it is from before a restore") }
	copySnapshot := func(ctx context.Context, snapshot stream.Snapshot) error {
		content, err := a.openGoodSnapshot(ctx, snapshot)
		if err != nil {
			return err
		}
		return e.putSnapshot(ctx, snapshot, content)
	}
	return errors.Join(append(failures,
		mendKept(ctx, s, v, e.checkpoints(), e.parseCheckpoint, CheckpointName.String, lack),
		mendKept(ctx, s, v, e.snapshots(), parseSnapshot, e.snapshot, copySnapshot))...)
}

// writeOff puts a gap in place of an earlier epoch's run. That needs no consent if other epochs have its commands.
func (s *session) writeOff(ctx context.Context, lost step) error {
	if rest := lost.part.withoutStandIns(ctx, lost.Gap); rest.After.NextIndex < rest.End.NextIndex {
		if err := s.askToGiveUp(rest, &LackError{End: rest.End, Replaced: true}); err != nil {
			return &RefusedError{err}
		}
	}
	if err := put(ctx, s.store, lost.part.gap(lost.Gap), nil); err != nil || lost.isHole() {
		return err
	}
	return s.store.Delete(ctx, lost.part.run(lost.part.of, lost.name))
}

// mendManifest replaces either copy with the other.
func (e *epoch) mendManifest(ctx context.Context) error {
	names := e.manifests()
	for i, name := range names {
		if _, err := readManifestCopy(ctx, e.store, e.epochFolder, name); IsLoss(err) {
			good, err := get(ctx, e.store, names[1-i], nil)
			if err != nil {
				return err
			}
			return put(ctx, e.store, name, good)
		} else if err != nil {
			return err
		}
	}
	return nil
}
