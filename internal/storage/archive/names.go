package archive

// Numbers in names have a fixed width, so a listing is in their order.

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	idName            = "archive"
	revocationsFolder = "revocations"
	receiptSuffix     = ".receipt"
	hourLayout        = "2006-01-02T15"
	numberWidth       = 20
)

func joinNumbers(numbers ...uint64) string {
	parts := make([]string, len(numbers))
	for i, n := range numbers {
		parts[i] = fmt.Sprintf("%0*d", numberWidth, n)
	}
	return strings.Join(parts, "-")
}

// splitNumbers always returns count numbers.
func splitNumbers(name string, count int) (numbers []uint64, ok bool) {
	numbers = make([]uint64, count)
	parts := strings.Split(name, "-")
	if len(parts) != count {
		return numbers, false
	}
	for i, part := range parts {
		n, err := strconv.ParseUint(part, 10, 64)
		if err != nil || len(part) != numberWidth {
			return numbers, false
		}
		numbers[i] = n
	}
	return numbers, true
}

// epochFolder names all objects of one epoch.
type epochFolder record.HistoryID

func parseEpoch(name string) (epochFolder, bool) {
	n, ok := splitNumbers(name, 2)
	return epochFolder{Rank: n[0], Epoch: n[1]}, ok
}

func (e epochFolder) String() string      { return joinNumbers(e.Rank, e.Epoch) }
func (e epochFolder) receipt() string     { return e.String() + receiptSuffix }
func (e epochFolder) manifest() string    { return e.String() + "/manifest" }
func (e epochFolder) manifests() []string { return []string{e.manifest(), e.manifest() + ".copy"} }
func (e epochFolder) end() string         { return e.String() + "/end" }
func (e epochFolder) starts() string      { return e.String() + "/starts" }
func (e epochFolder) gaps() string        { return e.String() + "/gaps" }
func (e epochFolder) branches() string    { return e.String() + "/blocks" }
func (e epochFolder) checkpoints() string { return e.String() + "/checkpoints" }
func (e epochFolder) snapshots() string   { return e.String() + "/snapshots" }

func (e epochFolder) compare(other epochFolder) int {
	return strings.Compare(e.String(), other.String())
}

func anyName(name string) (string, bool) { return name, true }

// branchName is a stream.Branch without the forks that it recalls.
type branchName struct{ number, parent, firstBlock, firstIndex uint64 }

func branchOf(h stream.Header) branchName {
	return branchName{h.Branch.Number, h.Branch.Parent, h.Branch.FirstBlock, h.Branch.FirstIndex}
}

// fork returns the end of the block before the branch.
func (b branchName) fork() Point {
	return Point{Block: max(b.firstBlock, 1) - 1, NextIndex: max(b.firstIndex, 1)}
}

func (b branchName) String() string {
	if b.number == 0 {
		return "0"
	}
	return joinNumbers(b.number, b.parent, b.firstBlock, b.firstIndex)
}

func parseBranch(name string) (branchName, bool) {
	n, ok := splitNumbers(name, 4)
	return branchName{n[0], n[1], n[2], n[3]}, ok || name == "0"
}

func (e epochFolder) branch(b branchName) string { return e.branches() + "/" + b.String() }

// cutBranch parts a name of the form REST_BRANCH.
func cutBranch(name string) (rest string, b branchName, ok bool) {
	rest, branch, _ := strings.Cut(name, "_")
	b, ok = parseBranch(branch)
	return rest, b, ok
}

// Point is the end of a block.
type Point struct {
	Block, NextIndex uint64
	Time             stream.Time
}

func pointOf(h stream.Header) Point { return Point{h.Number, h.NextIndex(), h.Time} }

// pointBefore returns the end of the block before one. It has no time.
func pointBefore(h stream.Header) Point { return Point{Block: h.Number - 1, NextIndex: h.FirstIndex} }

func later(a, b Point) Point {
	if b.Block > a.Block {
		return b
	}
	return a
}

func earlier(a, b Point) Point {
	if b.Block < a.Block {
		return b
	}
	return a
}

// runName begins with the run's end. Each run starts where another ends, so even
// where runs overlap, the first in a listing that reaches a block also holds it.
type runName struct {
	end                    Point
	firstBlock, firstIndex uint64
}

func (r runName) before() Point { return Point{Block: r.firstBlock - 1, NextIndex: r.firstIndex} }

func parseRun(name string) (runName, bool) {
	n, ok := splitNumbers(name, 5)
	return runName{Point{n[0], n[1], stream.Time(n[2])}, n[3], n[4]}, ok
}

func parseHour(name string) (string, bool) {
	_, err := time.Parse(hourLayout, name)
	return name, err == nil
}

func (e epochFolder) run(b branchName, r runName) string {
	hour := time.UnixMicro(int64(r.end.Time)).UTC().Format(hourLayout)
	name := joinNumbers(r.end.Block, r.end.NextIndex, uint64(r.end.Time), r.firstBlock, r.firstIndex)
	return e.branch(b) + "/" + hour + "/" + name
}

// start says that an epoch has the blocks after first, and that readers get those after oldest.
// Those between were trimmed, and only lead from a checkpoint to the rest.
type start struct {
	// rank is the number of the newest branch that its writer knew, since old copies of the disks can take a cluster
	// back behind a start. It is raised by one if a start must go back for another reason.
	rank          uint64
	first, oldest Point
}

func parseStart(name string) (start, bool) {
	n, ok := splitNumbers(name, 5)
	return start{n[0], Point{Block: n[1], NextIndex: n[2]}, Point{Block: n[3], NextIndex: n[4]}}, ok
}

func (e epochFolder) start(s start) string {
	return e.starts() + "/" + joinNumbers(s.rank, s.first.Block, s.first.NextIndex, s.oldest.Block, s.oldest.NextIndex)
}

// Gap is the blocks after one point, up to another.
type Gap struct{ After, End Point }

func (g Gap) String() string {
	blocks := fmt.Sprintf("blocks %d to %d", g.After.Block+1, g.End.Block)
	if g.After.NextIndex >= g.End.NextIndex {
		return "the " + blocks + " (which have no commands)"
	}
	return fmt.Sprintf("the commands %d to %d (%s)", g.After.NextIndex, g.End.NextIndex-1, blocks)
}

func parseGap(name string) (Gap, bool) {
	n, ok := splitNumbers(name, 4)
	return Gap{Point{Block: n[0], NextIndex: n[1]}, Point{Block: n[2], NextIndex: n[3]}}, ok
}

func (e epochFolder) gap(g Gap) string {
	return e.gaps() + "/" + joinNumbers(g.After.Block, g.After.NextIndex, g.End.Block, g.End.NextIndex)
}

// CheckpointName names a checkpoint in an archive.
type CheckpointName struct {
	Point
	epoch  epochFolder
	branch branchName
}

func (e epochFolder) parseCheckpoint(name string) (CheckpointName, bool) {
	point, branch, named := cutBranch(name)
	n, ok := splitNumbers(point, 3)
	return CheckpointName{Point{n[0], n[1], stream.Time(n[2])}, e, branch}, ok && named
}

func (c CheckpointName) String() string {
	return c.epoch.checkpoints() + "/" + joinNumbers(c.Block, c.NextIndex, uint64(c.Time)) + "_" + c.branch.String()
}

func (e epochFolder) snapshot(s stream.Snapshot) string {
	return fmt.Sprintf("%s/%s_%s_%x", e.snapshots(), joinNumbers(s.Index, uint64(s.Size)), s.Application, s.Hash)
}

func parseSnapshot(name string) (s stream.Snapshot, ok bool) {
	numbers, rest, _ := strings.Cut(name, "_")
	n, numbered := splitNumbers(numbers, 2)
	cut := strings.LastIndexByte(rest, '_')
	hash, hashed := parseHash(rest[cut+1:])
	s = stream.Snapshot{Application: rest[:max(cut, 0)], Index: n[0], Size: int64(n[1]), Hash: hash}
	return s, numbered && hashed && cut >= 0
}

func parseHash(name string) (hash [sha256.Size]byte, ok bool) {
	decoded, err := hex.DecodeString(name)
	copy(hash[:], decoded)
	return hash, err == nil && len(decoded) == len(hash)
}

func revocationsName(hash [sha256.Size]byte) string {
	return fmt.Sprintf("%s/%x", revocationsFolder, hash)
}

// receipts makes a parser of objects' names into one of their receipts' names.
func receipts[Name any](parse func(string) (Name, bool)) func(string) (Name, bool) {
	return func(text string) (Name, bool) {
		object, isReceipt := strings.CutSuffix(text, receiptSuffix)
		name, ok := parse(object)
		return name, ok && isReceipt
	}
}
