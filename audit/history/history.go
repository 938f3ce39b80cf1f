// Package history is the record of what a cluster's users saw, and the check of
// that record against the promises in docs/guarantees.md. It knows nothing of how
// the cluster works, and imports none of its code.
package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The documented limits, written out so that a change in the product shows.
const (
	MaxCommandBytes   = 1 << 20
	RetryWindow       = 8192
	RememberedClients = 65536
	DeliveryLimit     = 2 * time.Second
	SurveyLimit       = 2 * time.Second
)

// Time is the time since the Unix epoch, on the recorder's one clock.
type Time = time.Duration

// History is all that one run saw.
type History struct {
	Cores      []string
	Attempts   []Attempt
	Readings   []Reading
	Selections []Selection
	Locks      []LockOp
	Leases     []LeaseOp
	Renamings  []Renaming
	Spells     []Spell
	Trims      []Trim
	Faults     []Fault
	Returns    []Return
	Backups    []Backup
	Sightings  []Sighting
	IndexReads []IndexRead
	Awaits     []Await
	Groups     []Group
	Lookups    []Lookup
	// PageEnds names a reader for each index after which one got a page, a batch or a position.
	PageEnds map[uint64]string
	// Publications, Loadings and Censuses are of snapshots.
	Publications []Publication
	Loadings     []Loading
	Censuses     []Census
	// FailedBackups are the errors of backups that were then made again.
	FailedBackups []string
	// Surveys are the times that `tidewater status` took.
	Surveys []time.Duration
	// RetainAge is the cores' retention, if they have one.
	RetainAge time.Duration
	// CrowdedAt is from when the cores may have had to forget clients, if ever.
	CrowdedAt Time
	// RestoredAt is when the cluster went back to a backup that ends at Kept, if it did.
	RestoredAt Time
	Kept       uint64
	// Lies counts the frames that relays forged, and Conflicts the other bytes that were refused under a used name.
	Lies, Conflicts int
	// LongestStall is the longest that the recorder itself was held up.
	LongestStall time.Duration
	// MostNeighbors is the most that a receiver was seen to have.
	MostNeighbors int
	// Troubles are failures that the run met itself: a node that crashed, or a
	// cluster that did not recover.
	Troubles []string
	// CutShort says that the run was given up, and its readers stopped before the end of the order.
	CutShort bool
}

// Name is a command's client id and sequence number. The zero Name is none.
type Name struct{ Client, Seq uint64 }

// Content stands for a command's bytes.
type Content struct {
	Size int
	Sum  uint64
}

// ContentOf returns the Content of data.
func ContentOf(data []byte) Content { return Content{len(data), xxhash.Sum64(data)} }

// Outcome is how an Attempt ended.
type Outcome string

// The outcomes. Early and Forgotten are refusals that also claim something. Lost
// stands for any outcome of a command that a restore has undone.
const (
	Committed Outcome = "committed"
	Refused   Outcome = "refused"
	Rejected  Outcome = "rejected"
	Unknown   Outcome = "unknown"
	Expired   Outcome = "expired"
	Early     Outcome = "early"
	Forgotten Outcome = "forgotten"
	Lost      Outcome = "lost"
)

// Attempt is one submit. A command that is sent again has several.
type Attempt struct {
	// Command numbers the commands. Those of one writer rise in the order of its calls.
	Command uint64
	// Name is zero if the writer never learned one.
	Name Name
	// Nameless says that the writer left the name to the node.
	Nameless bool
	Content  Content
	// Forbidden says that the writer's credentials do not allow Key.
	Key       string
	Forbidden bool
	// Core is the node that was asked, if the writer chose one. Otherwise Site is where its Go client sat.
	Core, Site   string
	Call, Return Time
	Outcome      Outcome
	Index        uint64
	Rejection    Rejection
}

// Delivery is one command as a reader got it.
type Delivery struct {
	Index   uint64
	Name    Name
	Content Content
	At      Time
	// Stamp is the time that the cores gave it, and LeaseStamp its lease time, or 0 if the reader is not told.
	Stamp, LeaseStamp Time
	GroupEnd          uint64
}

// Reading is what one reader got from one starting index on. An application's
// spans its crashes, and holds the effects that it kept.
type Reading struct {
	Reader string
	// Live names the receiver that the reader follows without pause, if it does.
	Live       string
	From       uint64
	Deliveries []Delivery
	// Oldest is the index that a "trimmed" error named, if one ended the reading.
	Oldest uint64
	End    Time
}

// Trim is an operator's request to delete what lies before an index.
type Trim struct {
	Before uint64
	Call   Time
	// Guarded says that it was not to pass the newest snapshot.
	Guarded bool
	// Undone is by when a restore had brought it back to every node, if one did.
	Undone Time
}

// Fault is something done to the cluster. It was in force from From to To at
// least, so a fault that others make is given by its inner bounds.
type Fault struct {
	Kind     string
	From, To Time
	// Excused are the nodes that owe no timely delivery. Stalls excuses all.
	Excused []string
	Stalls  bool
	// Minority are the cores that could not reach a majority.
	Minority []string
	// Stranded is a site that reached only the Minority, if there was one.
	Stranded string
	// Deaf are cores, fewer than half, that heard only each other.
	Deaf []string
	// Unpowered are the cores that had lost their power at From.
	Unpowered []string
	// Unsettled says that disks were lost or given up with the power, or that an election may have been under way.
	Unsettled bool
}

// Return is the first sight of a core voting after it lost its disk.
type Return struct {
	Core string
	// Owed is an index that every other core had reached before the loss.
	Owed, LastIndex uint64
}

// Save writes h to a file.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(h), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	h := new(History)
	if err := errors.Join(gob.NewDecoder(file).Decode(h), file.Close()); err != nil {
		return nil, fmt.Errorf("%s is not a record: %w", path, err)
	}
	return h, nil
}
