package metadata

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Why a change about snapshots is refused.
const (
	// Outdated: the line has a later snapshot.
	Outdated Refusal = "outdated"
	// Conflict: the line has other bytes at that index.
	Conflict Refusal = "conflict"
	// Ahead: no command has the index.
	Ahead Refusal = "ahead"
	// Trimmed: the command after the snapshot is given up.
	Trimmed Refusal = "trimmed"
	// Undone: the command at the index is of another branch.
	Undone Refusal = "undone"
	// Swept: the cores may have removed the bytes since they stored them.
	Swept Refusal = "swept"
	// TooManyLines: there are stream.MaxLines already.
	TooManyLines Refusal = "too many lines"
	// Clash: another snapshot's chunks have the same numbers.
	Clash Refusal = "clash"
	// NotFound: there is no such line, or no such snapshot in it.
	NotFound Refusal = "not found"
	// NameTaken: the application has a line.
	NameTaken Refusal = "name taken"
)

// Snapshot names a snapshot and the history that it is of. The log cannot be asked for
// that: it may be trimmed past the snapshot.
type Snapshot struct {
	stream.Snapshot
	// Branch is that of the snapshot's last command, or one that begins right after it.
	Branch stream.Branch
	// Proof is that of the last command's block. A blackout may give that block another branch.
	Proof stream.Proof
}

// BranchNumber returns the number of the branch of the snapshot's last command.
func (s Snapshot) BranchNumber() uint64 { return s.Branch.Before(s.Index + 1) }

// isOf reports whether the snapshot's last command leads to a branch, as far as that recalls. Old
// copies of the disks may hold a Publish, and lack what would prove the commands before it.
func (s Snapshot) isOf(branch stream.Branch) bool {
	for fork := range branch.Forks {
		if fork.FirstIndex <= s.Index {
			return branch.Before(s.Index+1) == s.BranchNumber()
		}
	}
	return true
}

// MarshalText returns, in base64: application as bytes | snapshot | branch | proof, if any.
func (s Snapshot) MarshalText() ([]byte, error) {
	data := s.Branch.Append(s.Append(codec.AppendBytes(nil, s.Application)))
	if s.Proof.Trail != 0 {
		data = s.Proof.Append(data)
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText reads what MarshalText wrote.
func (s *Snapshot) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	r := codec.NewReader(data)
	application := string(r.Bytes())
	*s = Snapshot{Snapshot: stream.ReadSnapshot(r), Branch: stream.ReadBranch(r)}
	if r.Len() > 0 {
		s.Proof = stream.ReadProof(r)
	}
	s.Application = application
	return cmp.Or(err, r.Close(), stream.CheckApplication(application))
}

// Line is an application's snapshots, newest first. It has none once all are withdrawn.
type Line []Snapshot

// Newest returns the first, or the zero Snapshot.
func (l Line) Newest() Snapshot {
	if len(l) == 0 {
		return Snapshot{}
	}
	return l[0]
}

// At returns the snapshot at an index, or the zero Snapshot.
func (l Line) At(index uint64) Snapshot {
	if i := slices.IndexFunc(l, func(s Snapshot) bool { return s.Index == index }); i >= 0 {
		return l[i]
	}
	return Snapshot{}
}

// Applications returns the names of the lines, in order.
func (s State) Applications() []string { return slices.Sorted(maps.Keys(s.Lines)) }

// Snapshots returns those of all lines, in order.
func (s State) Snapshots() (all []Snapshot) {
	for _, name := range s.Applications() {
		all = append(all, s.Lines[name]...)
	}
	return all
}

// LineName is how a message speaks of an application's line.
func LineName(application string) string {
	if application == "" {
		return "the unnamed line"
	}
	return fmt.Sprintf("the line %q", application)
}

// setLine keeps the newest of some snapshots as an application's line.
func (s *State) setLine(application string, line Line, block stream.Header) Verdict {
	if _, exists := s.Lines[application]; !exists && len(s.Lines) >= stream.MaxLines {
		return refuse(TooManyLines, "%d applications have snapshots already", len(s.Lines))
	}
	if s.Lines == nil {
		s.Lines = map[string]Line{}
	}
	slices.SortFunc(line, func(a, b Snapshot) int { return cmp.Compare(b.Index, a.Index) })
	s.Lines[application], s.LinesChangedIn = line[:min(len(line), stream.KeptPerLine)], block.Number
	taken := map[uint64]bool{}
	for _, kept := range s.Snapshots() {
		number := kept.ChunkHeader(0).Number
		if taken[number] {
			return refuse(Clash, "by a chance of one in a billion, its chunks' numbers are those of another snapshot; publish a later one")
		}
		taken[number] = true
	}
	return Verdict{}
}

// Publish makes a snapshot the newest of its line. A repeat of one that the line has is granted.
type Publish struct {
	Snapshot Snapshot `json:"snapshot"`
	// Sweeps is State.SweepsOf as it was before a majority of the cores were found to hold the bytes.
	Sweeps uint64 `json:"sweeps,omitempty"`
	// Kept has it judged by the trim point, whatever is released. Since format 5 it is always set.
	Kept bool `json:"kept,omitempty"`
}

// Kind implements Change.
func (Publish) Kind() string { return "publish" }

func (p Publish) apply(s *State, block stream.Header) Verdict {
	next, line := p.Snapshot, s.Lines[p.Snapshot.Application]
	if next.Index == 0 || next.Index >= block.NextIndex() {
		return refuse(Ahead, "it is at index %d, and the log ends at %d", next.Index, block.NextIndex()-1)
	}
	if !next.isOf(block.Branch) {
		return refuse(Undone, "the command at index %d has been decided again since, in another epoch", next.Index)
	}
	judge := *s
	if p.Kept {
		judge = s.Current()
	}
	if verdict := judge.Admits(next.Snapshot); verdict.Refusal != "" || line.At(next.Index).Index > 0 {
		return verdict
	}
	if p.Sweeps != s.SweepsOf(next.Snapshot) {
		return refuse(Swept, "the cores have swept their disks meanwhile")
	}
	if len(line) == stream.KeptPerLine {
		s.holdForArchives(line[len(line)-1], block)
	}
	return s.setLine(next.Application, append(line, next), block)
}

// Admits says whether the lines and the trims leave a place for a snapshot.
func (s State) Admits(next stream.Snapshot) Verdict {
	if kept := s.Lines[next.Application].At(next.Index); kept.Index > 0 && kept.Snapshot != next {
		return refuse(Conflict, "%s has other bytes at index %d", LineName(next.Application), next.Index)
	}
	return s.AdmitsIndex(next.Application, next.Index)
}

// AdmitsIndex is Admits, for bytes that are not known yet.
func (s State) AdmitsIndex(application string, index uint64) Verdict {
	switch line, exists := s.Lines[application]; {
	case line.At(index).Index > 0:
		return Verdict{}
	case line.Newest().Index > index:
		return refuse(Outdated, "at index %d", line.Newest().Index)
	case index+1 < s.ReleasedBefore:
		return refuse(Trimmed, "the commands before index %d are given up", s.ReleasedBefore)
	case !exists && len(s.Lines) >= stream.MaxLines:
		return refuse(TooManyLines, "%d applications have snapshots already", len(s.Lines))
	default:
		return Verdict{}
	}
}

// Bin is one of the groups into which snapshots fall by their bytes, so that sweeps are
// counted in bounded room, and seldom void the Publish of another snapshot.
type Bin uint8

// BinOf returns a snapshot's bin.
func BinOf(s stream.Snapshot) Bin {
	const bins = 64
	return Bin((s.Index + uint64(s.Hash[0])) % bins)
}

// SweepsOf counts the sweeps that may have taken a snapshot's bytes.
func (s State) SweepsOf(snapshot stream.Snapshot) uint64 { return s.Sweeps[BinOf(snapshot)] }

// Sweep lets its core remove the bytes in some bins that no line names and nobody has asked it
// to hold since: it voids every Publish there that counts on an earlier answer.
type Sweep struct {
	Bins []Bin `json:"bins"`
}

// Kind implements Change.
func (Sweep) Kind() string { return "sweep" }

func (w Sweep) apply(s *State, _ stream.Header) Verdict {
	if s.Sweeps == nil {
		s.Sweeps = map[Bin]uint64{}
	}
	for _, bin := range w.Bins {
		s.Sweeps[bin]++
	}
	return Verdict{}
}

// void keeps a late copy of their Publish from bringing back snapshots that an operator takes away.
func (s *State) void(snapshots ...Snapshot) {
	for _, gone := range snapshots {
		Sweep{Bins: []Bin{BinOf(gone.Snapshot)}}.apply(s, stream.Header{})
	}
}

// Inherit puts the snapshot that a folder of format 2 holds into the unnamed line. Each core
// proposes its own, and one that is no newer than an earlier one changes nothing.
type Inherit struct {
	Snapshot Snapshot `json:"snapshot"`
}

// Kind implements Change.
func (Inherit) Kind() string { return "inherit" }

func (i Inherit) apply(s *State, block stream.Header) Verdict {
	old, line := i.Snapshot, s.Lines[""]
	if old.Index >= block.NextIndex() {
		return refuse(Ahead, "it is at index %d, and the log ends at %d", old.Index, block.NextIndex()-1)
	}
	if old.Index <= s.Inherited || line.At(old.Index).Index > 0 {
		return Verdict{}
	}
	s.Inherited = old.Index
	return s.setLine("", append(line, old), block)
}

// Withdraw takes back one snapshot. Its line stays, and holds back trims for the one
// before, or for the whole log.
type Withdraw struct {
	Application string `json:"application"`
	Index       uint64 `json:"index"`
}

// Kind implements Change.
func (Withdraw) Kind() string { return "withdraw" }

func (w Withdraw) apply(s *State, block stream.Header) Verdict {
	line := s.Lines[w.Application]
	if line.At(w.Index).Index == 0 {
		return refuse(NotFound, "%s has none at index %d", LineName(w.Application), w.Index)
	}
	s.void(line.At(w.Index))
	s.holdForArchives(line.At(w.Index), block)
	return s.setLine(w.Application, slices.DeleteFunc(line, func(kept Snapshot) bool { return kept.Index == w.Index }), block)
}

// Retire ends a line.
type Retire struct {
	Application string `json:"application"`
}

// Kind implements Change.
func (Retire) Kind() string { return "retire" }

func (r Retire) apply(s *State, block stream.Header) Verdict {
	if _, exists := s.Lines[r.Application]; !exists {
		return refuse(NotFound, "%s does not exist", LineName(r.Application))
	}
	s.void(s.Lines[r.Application]...)
	for _, retired := range slices.Backward(s.Lines[r.Application]) {
		s.holdForArchives(retired, block)
	}
	delete(s.Lines, r.Application)
	s.LinesChangedIn = block.Number
	return Verdict{}
}

// Name gives the unnamed line to an application that has none.
type Name struct {
	Application string `json:"application"`
}

// Kind implements Change.
func (Name) Kind() string { return "name" }

func (n Name) apply(s *State, block stream.Header) Verdict {
	if n.Application == "" || stream.CheckApplication(n.Application) != nil {
		return refuse(Malformed, "%.80q is no application's name", n.Application)
	}
	if _, taken := s.Lines[n.Application]; taken {
		return refuse(NameTaken, "retire %s or the unnamed one", LineName(n.Application))
	}
	line := s.Lines[""]
	if verdict := (Retire{}).apply(s, block); verdict.Refusal != "" {
		return verdict
	}
	for i := range line {
		line[i].Application = n.Application
	}
	return s.setLine(n.Application, line, block)
}
