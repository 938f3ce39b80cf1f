package snapshot

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Why a fetch fails.
var (
	// ErrUnsent says that the fault is not this core's.
	ErrUnsent = errors.New("no core has sent more")
	// ErrNowhere says that every core has answered, so that waiting is of no use.
	ErrNowhere = errors.New("no core has a good copy")
)

// outOfReachError says that only cores which have long been silent may have the bytes. They are
// not lost, but nothing waits for them, or a dead core could be neither removed nor done without.
type outOfReachError struct{ silent paxos.Set }

func (outOfReachError) Error() string { return "no core that answers has a good copy" }

// unreadError names the cores whose copies may be intact, though their reads have long failed. Only their removal waits for those.
type unreadError struct{ cores paxos.Set }

func (unreadError) Error() string {
	return "a core fails to read its copy, and is not removed while it runs; mend its storage, or stop it and keep its folder"
}

// Inventory decides which snapshots a core serves, fetches, waits for and removes. It has no I/O, clock or goroutine.
// Only Owes, OwesGiven and OwesMajority are safe for concurrent use.
type Inventory struct {
	log *store.Log
	// recovering says that the log may have forgotten metadata when it was opened.
	recovering bool
	// metadata table is on the core's disk, so no restart or backup goes back on what is done for it.
	metaTable metadata.Table
	shelf     Shelf
	served    map[uint64]*served // by the number of the first chunk
	// settled says that the core has once caught up, and fetched all snapshots or tried to.
	// stocked says that it has succeeded.
	settled, stocked bool
	// elsewhere has the snapshots that a majority was found to have without this core.
	elsewhere map[stream.Snapshot]bool
	// problems says why the last attempts to fetch snapshots failed.
	problems map[stream.Snapshot]error
	// spoiled has the snapshots whose copies were found damaged, until they are fetched again.
	spoiled []stream.Snapshot
	// standings is replaced, never changed.
	standings atomic.Pointer[accounts]
}

// accounts has each snapshot's standing, and the silent cores that were not asked for it, and those that could not read it.
type accounts struct {
	standings       map[stream.Snapshot]standing
	unasked, unread map[stream.Snapshot]paxos.Set
}

// served is a snapshot that readers may have.
type served struct {
	metadata.Snapshot
	// replaced says that its line has gone on, and it only lingers until readUntil.
	replaced  bool
	readUntil time.Duration
}

// standing is how a core stands with a snapshot.
type standing uint8

const (
	// countedOn: it has yet to fetch it, and a lost disk of its own may have been one of the majority.
	countedOn standing = iota
	// spared: it has yet to fetch it, but enough others have it to make a majority without this core.
	spared
	// done: it has it, or no core in reach does.
	done
)

// NewInventory is for a log that has just been opened, and its metadata. The bytes in it wait for publishers until a time.
func NewInventory(log *store.Log, metaTable metadata.Table, recovering bool, until time.Duration) *Inventory {
	v := &Inventory{log: log, recovering: recovering, served: map[uint64]*served{}}
	for _, s := range log.FoundSnapshots() {
		v.Written(s, until)
	}
	v.Take(metaTable)
	return v
}

// MetaTable returns the metadata in force.
func (v *Inventory) MetaTable() metadata.Table { return v.metaTable }

// Take puts newer metadata in force, which the log must hold. It reports whether there may be bytes to fetch.
func (v *Inventory) Take(metaTable metadata.Table) (news bool) {
	v.metaTable = metaTable
	for number, s := range v.served {
		line := metaTable.State.Lines[s.Application]
		if len(line) == stream.KeptPerLine && s.Index < line[len(line)-1].Index {
			s.replaced = true
		} else if line.At(s.Index) != s.Snapshot && (!s.replaced || len(line) == 0) {
			delete(v.served, number)
		}
	}
	for _, s := range metaTable.State.Snapshots() {
		number := s.ChunkHeader(0).Number
		if known := v.served[number]; known == nil || known.Snapshot != s || known.replaced {
			v.served[number] = &served{Snapshot: s}
			v.shelf.Published(s.Snapshot)
			news = true
		}
	}
	v.account()
	return news
}

// Counts reports whether a line names a snapshot.
func (v *Inventory) Counts(s stream.Snapshot) bool {
	return v.metaTable.State.Lines[s.Application].At(s.Index).Snapshot == s
}

// Has reports whether the core has a good copy.
func (v *Inventory) Has(s stream.Snapshot) bool { return v.shelf.Has(s) }

// Hold is Has, and keeps the bytes for a publisher until a time, also if they are yet to be written.
func (v *Inventory) Hold(s stream.Snapshot, until time.Duration) bool { return v.shelf.Hold(s, until) }

// Written notes a good copy, and holds it.
func (v *Inventory) Written(s stream.Snapshot, until time.Duration) {
	v.shelf.Hold(s, until)
	v.shelf.SetGood(s, true)
	v.account()
}

// Checked takes the result of reading a copy, and reports whether that has newly shown it damaged.
func (v *Inventory) Checked(s stream.Snapshot, err error) (damaged bool) {
	if !errors.Is(err, store.ErrDamaged) || !v.shelf.Has(s) {
		return false
	}
	v.shelf.SetGood(s, false)
	v.spoiled = append(v.spoiled, s)
	v.account()
	return true
}

// Lacking returns the snapshots of which the core has no good copy.
func (v *Inventory) Lacking() []metadata.Snapshot {
	return slices.DeleteFunc(v.metaTable.State.Snapshots(), func(s metadata.Snapshot) bool { return v.Has(s.Snapshot) })
}

// SetElsewhere says which of those a majority has without this core. Should one of
// their disks be lost afterwards, its own recovery makes up for it.
func (v *Inventory) SetElsewhere(elsewhere map[stream.Snapshot]bool) {
	v.elsewhere = elsewhere
	v.account()
}

// Fetched ends a round of fetching all that was Lacking. current says that the core had caught up before it.
func (v *Inventory) Fetched(problems map[stream.Snapshot]error, current bool) {
	stocked := current
	for s, problem := range problems {
		if v.isLost(s) && errors.Is(problem, ErrUnsent) {
			problems[s] = v.problems[s] // A core that has gone silent has said that it lacks the bytes.
		}
		stocked = stocked && isFutile(problems[s])
	}
	v.problems = problems
	v.settled = v.settled || current
	v.stocked = v.stocked || stocked
	v.account()
}

// isFutile reports whether a fetch has failed so that waiting is of no use.
func isFutile(err error) bool { return errors.Is(err, ErrNowhere) || unaskedIn(err) != 0 }

// unaskedIn returns the silent cores, if a fetch has failed only for want of them.
func unaskedIn(err error) paxos.Set {
	cause, _ := errors.AsType[outOfReachError](err)
	return cause.silent
}

// isLost reports whether every core has said that it lacks some part of a snapshot.
func (v *Inventory) isLost(s stream.Snapshot) bool {
	return !v.shelf.Has(s) && errors.Is(v.problems[s], ErrNowhere)
}

func (v *Inventory) account() {
	standings, unasked := map[stream.Snapshot]standing{}, map[stream.Snapshot]paxos.Set{}
	unread := map[stream.Snapshot]paxos.Set{}
	for _, s := range v.metaTable.State.Snapshots() {
		if !v.shelf.Has(s.Snapshot) {
			failing, _ := errors.AsType[unreadError](v.problems[s.Snapshot])
			unasked[s.Snapshot], unread[s.Snapshot] = unaskedIn(v.problems[s.Snapshot]), failing.cores
		}
		if v.shelf.Has(s.Snapshot) || isFutile(v.problems[s.Snapshot]) {
			standings[s.Snapshot] = done
		} else if v.elsewhere[s.Snapshot] {
			standings[s.Snapshot] = spared
		}
	}
	v.standings.Store(&accounts{standings, unasked, unread})
	v.spoiled = slices.DeleteFunc(v.spoiled, func(s stream.Snapshot) bool { return v.shelf.Has(s) || !v.Counts(s) })
}

func (v *Inventory) standingWith(s metadata.Snapshot) standing {
	return v.standings.Load().standings[s.Snapshot]
}

// Owes reports whether the core has yet to fetch a snapshot that another may have.
func (v *Inventory) Owes(s metadata.Snapshot) bool { return v.standingWith(s) != done }

// OwesGiven is Owes, and also true if the last fetch has left out one of the cores that are awaited now,
// or if one of those is leaving, and could not read its copy.
func (v *Inventory) OwesGiven(s metadata.Snapshot, awaited, leaving paxos.Set) bool {
	a := v.standings.Load()
	return a.standings[s.Snapshot] != done || (a.unasked[s.Snapshot]|a.unread[s.Snapshot]&leaving)&awaited != 0
}

// OwesMajority is Owes, unless a majority has the snapshot without this core.
func (v *Inventory) OwesMajority(s metadata.Snapshot) bool { return v.standingWith(s) == countedOn }

// Awaited returns a snapshot without which the core is not ready, or the zero one. That is any while it
// starts or refills. Later it is one that its log goes on from, unless it has another such.
func (v *Inventory) Awaited() metadata.Snapshot {
	oldest := v.log.Oldest().FirstIndex
	bridges := func(s metadata.Snapshot) bool { return s.Index+1 >= oldest }
	serves := func(s metadata.Snapshot) bool { return bridges(s) && v.shelf.Has(s.Snapshot) }
	for _, s := range v.Lacking() {
		needed := oldest > 1 && bridges(s) && !slices.ContainsFunc(v.metaTable.State.Lines[s.Application], serves)
		if v.Owes(s) && (needed || !v.settled || (v.recovering && !v.stocked)) {
			return s
		}
	}
	return metadata.Snapshot{}
}

// Catalog returns what Host.Announce is to be told.
func (v *Inventory) Catalog() (_ stream.Catalog, pending bool) {
	var offers []stream.Offer
	state := v.metaTable.State
	for _, s := range state.Snapshots() {
		if !v.isLost(s.Snapshot) { // or readers would wait for it, and never try the one before
			offers = append(offers, stream.Offer{Snapshot: s.Snapshot, Branch: s.BranchNumber()})
		}
	}
	// Until the metadata is learned back, or a snapshot of format 2 is inherited, readers would be told that there is none.
	unchecked := !v.settled && (len(offers) > 0 || v.recovering)
	return stream.NewCatalog(state.LinesChangedIn, offers), unchecked || v.log.Legacy().Index > state.Inherited
}

// Serve returns the snapshot with a first chunk, if readers may have it, and keeps it for them until a time.
func (v *Inventory) Serve(firstChunk uint64, until time.Duration) (metadata.Snapshot, bool) {
	s := v.served[firstChunk]
	if s == nil || v.isLost(s.Snapshot.Snapshot) {
		return metadata.Snapshot{}, false
	}
	s.readUntil = until
	return s.Snapshot, true
}

// Unwanted is as for a Shelf.
func (v *Inventory) Unwanted(now time.Duration) Unwanted { return v.shelf.Unwanted(now, v.inUse(now)) }

// Sweep is as for a Shelf. The metadata in force must show the metadata change.
func (v *Inventory) Sweep(now time.Duration, unwanted Unwanted) (gone []stream.Snapshot) {
	return v.shelf.Sweep(unwanted, v.inUse(now))
}

// inUse ends the snapshots that have lingered enough, and returns all others.
func (v *Inventory) inUse(now time.Duration) []metadata.Snapshot {
	all := v.metaTable.State.Snapshots()
	if legacy := v.log.Legacy(); legacy.Index > 0 {
		all = append(all, legacy)
	}
	lastReadFirst := func(a, b uint64) int {
		return cmp.Or(cmp.Compare(v.served[b].readUntil, v.served[a].readUntil), cmp.Compare(a, b))
	}
	lingering := 0
	for _, number := range slices.SortedFunc(maps.Keys(v.served), lastReadFirst) {
		switch s := v.served[number]; {
		case !s.replaced:
		case lingering < maxLingering && now < s.readUntil:
			lingering++
			all = append(all, s.Snapshot)
		default:
			delete(v.served, number)
		}
	}
	return all
}
