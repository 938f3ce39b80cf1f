//go:build planted

package agreement_test

import (
	"flag"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/plant"
	"tidewater.example/tidewater/internal/sim/agreement"
)

var verdict = regexp.MustCompile(`seed \d+: ([a-z -]+) broken at .*`)

// TestPlantedDefects builds the cores with one defect at a time, and requires
// that the simulator shows it as a breach of safety.
func TestPlantedDefects(t *testing.T) {
	safety := []agreement.Rule{agreement.OneOrder, agreement.ExactlyOnce, agreement.RealTime, agreement.Durable, agreement.AgreedTime}
	for name, edit := range map[string]plant.Edit{
		"a quorum one short, 3 of 7": {
			File: "internal/paxos/slots.go", Old: "quorum := n.view.Majority()", New: "quorum := n.view.Majority() - n.view.All.Len()/7",
		},
		"an acknowledgment before fsync": {
			File: "internal/paxos/disk.go", Old: "if len(n.disk.unsynced) == 0 {", New: "if true {",
		},
		"a new leader ignores accepted values": {
			File: "internal/paxos/leader.go", Old: "range n.highestAccepts(promised)", New: "range n.highestAccepts(0)",
		},
		"repeats are not dropped": {
			File: "internal/sequencer/table.go", Old: "case entry.Seq == c.lastSeq+1:", New: "case entry.Seq <= c.lastSeq+1:",
		},
		"an old disk votes at once": {
			File: "internal/paxos/node.go", Old: "Sure: cfg.State.Sure,", New: "Sure: cfg.State.Voter.Whole,",
		},
		"votes of an earlier incarnation count": {
			File: "internal/paxos/slots.go", Old: " && n.current(&p.Status)", New: "",
		},
		"recovery settles for a sure core less": {
			File: "internal/paxos/recovery.go", Old: "r.Sure.Len() >= majority", New: "r.Sure.Len() >= max(majority-1, 1)",
		},
		"recovery adopts no accepts": {
			File: "internal/paxos/recovery.go", Old: "range n.highestAccepts(absorbed)", New: "range n.highestAccepts(0)",
		},
		"a leader takes the first value, not that of the highest ballot": {
			File: "internal/paxos/ledger.go", Old: "a.Ballot.Compare(highest[i].Ballot) > 0", New: "highest[i].Ballot.Round == 0",
		},
		"the leader's fast clock is believed": {
			File: "internal/paxos/clock.go", Old: "median.Add(MaxClockLead)", New: "median.Add(time.Minute)",
		},
		"the leader's slow clock is believed": {
			File: "internal/paxos/clock.go", Old: "max(n.me.Clock, median)", New: "n.me.Clock",
		},
		"time may go back": {
			File: "internal/sequencer/sequencer.go", Old: "max(s.time, s.last.Time)", New: "s.time",
		},
		"a new segment's name is not synced": {
			File: "internal/store/store.go", Old: "err = f.fs.SyncDir(f.dir)", New: "if name == metaName { err = f.fs.SyncDir(f.dir) }",
		},
	} {
		t.Run(name, func(t *testing.T) {
			args := []string{"./internal/sim/agreement", "-vet=off", "-run", "TestSeeds", "-seeds", "10000", "-failures", "1"}
			output, _ := plant.Go(t, []plant.Edit{edit}, "test", args...).CombinedOutput()
			for _, found := range verdict.FindAllSubmatch(output, -1) {
				if slices.Contains(safety, agreement.Rule(found[1])) {
					t.Logf("%s", found[0])
					return
				}
			}
			t.Fatalf("not caught:\n%s", output)
		})
	}
}

// TestPlantedTinyBounds builds the cores with bounds so small that simulated
// runs keep meeting them. No rule may break.
func TestPlantedTinyBounds(t *testing.T) {
	var edits []plant.Edit
	for _, bound := range []struct{ file, name, value string }{
		{"paxos/disk.go", "maxUnsyncedBytes", "4096"},
		{"paxos/slots.go", "maxAheadSlots", "16"},
		{"paxos/slots.go", "maxAheadBytes", "4096"},
		{"paxos/repair.go", "maxFetchSlots", "4"},
		{"paxos/repair.go", "wantBytes, minWants, maxWants", "4096, 8, 14 //"},
		{"paxos/spread.go", "maxOpenBytes", "2048"},
		{"paxos/transfer.go", "maxWindowBytes", "4096"},
		{"paxos/feed.go", "basePieceBytes", "64"},
		{"sequencer/sequencer.go", "fullBlockBytes", "64"},
		{"sequencer/sequencer.go", "fullBlockSlots", "4"},
		{"store/append.go", "maxSegmentBlocks", "8"},
		{"store/append.go", "maxBlockSpans", "2"},
	} {
		old := bound.name + " = "
		edits = append(edits, plant.Edit{File: "internal/" + bound.file, Old: old, New: old + bound.value + " + 0*"})
	}
	args := []string{"./internal/sim/agreement", "-vet=off", "-v", "-run", "TestSeeds"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	output, err := plant.Go(t, edits, "test", args...).CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatalf("%v; to replay, give the same flags to this test", err)
	}
}
