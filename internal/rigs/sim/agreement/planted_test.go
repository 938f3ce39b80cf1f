//go:build planted

package agreement_test

import (
	"cmp"
	"flag"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/plant"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

var verdict = regexp.MustCompile(`seed \d+: ([a-z -]+) broken at .*`)

// stagedBy has the scenes for defects that TestSeeds would take many minutes to meet.
var stagedBy = map[string]string{
	"a core comes back in one step":                   "TestNoCommitIsLostIfTheWitnessesMissACoresReturn",
	"some of the witnesses vouch for a covered core":  "TestOldDisksWaitForTheOneWitnessThatKnowsMore",
	"a leader needs no witness":                       "TestNoCoreLeadsByPromisesThatNoWitnessKnows",
	"votes of an earlier incarnation count":           "TestAVoteEndsWithItsDisk",
	"a start trusts the blocks of the last frame":     "TestNoBlockRestsOnASyncThatFailed",
	"a gap's promise obliges nobody":                  "TestParkedSlotsOutlastTheOnlyLevelCoreAndRestarts",
	"a gap is left out of a new segment":              "TestParkedSlotsOutlastTheOnlyLevelCoreAndRestarts",
	"a gap is given up before all have answered":      "TestLostDisksWaitForTheLastHolderOfAGap",
	"a gap is given up although a core has its slots": "TestABlackoutKeepsWhatIsParked",
}

// TestPlantedDefects builds the cores with one defect at a time, and requires
// that the simulator shows it as a breach of safety.
func TestPlantedDefects(t *testing.T) {
	safety := []agreement.Rule{agreement.OneOrder, agreement.ExactlyOnce, agreement.RealTime, agreement.Durable, agreement.OneSnapshot, agreement.AgreedTime, agreement.LeaseTime, agreement.OneHistory, agreement.OneList}
	safety = append(safety, agreement.CurrentRead, agreement.OneVerdict)
	for name, edit := range map[string]plant.Edit{
		"a quorum one short, 3 of 7": {
			File: "internal/consensus/paxos/slots.go", Old: "quorum := n.members.counted.majority()", New: "quorum := n.members.counted.majority() - n.view.All.Len()/7",
		},
		"an acknowledgment before fsync": {
			File: "internal/consensus/paxos/disk.go", Old: "if len(n.disk.unsynced) == 0 {", New: "if true {",
		},
		"a new leader ignores accepted values": {
			File: "internal/consensus/paxos/leader.go", Old: "n.highestAccepts(promised)", New: "n.highestAccepts(0)",
		},
		"a read goes by what the cores have applied": {
			File: "internal/consensus/paxos/read.go", Old: "Slot: n.lastAccepted()", New: "Slot: n.me.Applied",
		},
		"a read shares a round that has begun": {
			File: "internal/consensus/paxos/read.go", Old: "round.number <= a.To.Round", New: "round.number <= a.To.Round+1",
		},
		"a read takes the leader's word": {
			File: "internal/consensus/paxos/read.go", Old: "n.members.counted.quorum(applied)", New: "applied.Has(n.me.Ballot.Core)",
		},
		"repeats are not dropped": {
			File: "internal/consensus/sequencer/table.go", Old: "case seq > c.lastSeq:", New: "case true:",
		},
		"an earlier process is not shut out": {
			File: "internal/consensus/sequencer/table.go", Old: "case from.Turn < c.turn &&", New: "case false &&",
		},
		"a late opening takes the turn": {
			File: "internal/consensus/sequencer/session.go", Old: "case o.Replaces != c.turn:", New: "case false:",
		},
		"a search starts too early in the log": {
			File: "internal/consensus/sequencer/cache.go", Old: "miss.Block, 0;", New: "miss.Block/2, 0;",
		},
		"a condition misses a change right at its position": {
			File: "internal/consensus/sequencer/recent.go", Old: "max(from, m.floor)", New: "max(from+1, m.floor)",
		},
		"a condition wins from below the floor": {
			File: "internal/consensus/sequencer/group.go", Old: "if g.from < m.floor {", New: "if false {",
		},
		"a condition misses the keys from before a checkpoint": {
			File: "internal/consensus/sequencer/recent.go", Old: "m.add(keyHash(r.Fixed()))", New: "m.add(0 * keyHash(r.Fixed()))",
		},
		"a condition is judged in another history": {
			File: "internal/consensus/sequencer/anchor.go", Old: " && t[len(t)-1-int(back)] == a.trail", New: "",
		},
		"an old disk votes at once": {
			File: "internal/consensus/paxos/node.go", Old: "Recovered: cfg.State.Recovered &&", New: "Recovered: cfg.State.Voter.Whole &&",
		},
		"votes of an earlier incarnation count": {
			File: "internal/consensus/paxos/slots.go", Old: " && n.current(&p.Status)", New: "",
		},
		"recovery settles for a sure core less": {
			File: "internal/consensus/paxos/recovery.go", Old: "r.Needed = roles.majority()", New: "r.Needed = max(roles.majority()-1, 1)",
		},
		"a core votes past a change": {
			File: "internal/consensus/paxos/slots.go", Old: " && !n.log.slots[to].reseats", New: "",
		},
		"votes of any generation count": {
			File: "internal/consensus/paxos/slots.go", Old: " && p.VotedIn == n.members.applied.Generation", New: "",
		},
		"the votes of a learner count": {
			File: "internal/consensus/paxos/slots.go", Old: "range n.members.counted.members().All()", New: "range n.view.All.All()",
		},
		"a commit needs no witness": {
			File: "internal/consensus/paxos/slots.go", Old: "n.members.counted.witnesses.Has(c)", New: "true",
		},
		"a leader needs no witness": {
			File: "internal/consensus/paxos/members.go", Old: " && cores&r.witnesses != 0", New: "",
		},
		"setting a core aside makes quorums smaller": {
			File: "internal/consensus/paxos/members.go", Old: "return quorum.Majority(r.members().Len())", New: "return quorum.Majority(r.members().Len()) - min(r.aside.Len(), r.members().Len()/2)",
		},
		"a core comes back in one step": {
			File: "internal/consensus/paxos/members.go", Old: "list.Frozen = false\n\t\t\treturn list", New: "next.Frozen = false",
		},
		"some of the witnesses vouch for a covered core": {
			File: "internal/consensus/paxos/recovery.go", Old: "r.Witnesses&^r.Recovered == 0", New: "r.Witnesses&r.Recovered != 0",
		},
		"a change made from an old list is granted": {
			File: "internal/consensus/metadata/cores.go", Old: "if r.Cores.Generation != s.Cores.Generation+1 {", New: "if r.Cores.Generation = s.Cores.Generation + 1; false {",
		},
		"recovery adopts no accepts": {
			File: "internal/consensus/paxos/recovery.go", Old: "range n.highestAccepts(absorbed)", New: "range n.highestAccepts(0)",
		},
		"a leader takes the first value, not that of the highest ballot": {
			File: "internal/consensus/paxos/promise.go", Old: "a.Ballot.Compare(highest[i].Ballot) > 0", New: "highest[i].Ballot.Round == 0",
		},
		"undecided proposals keep their branch after a blackout": {
			File: "internal/consensus/paxos/blackout.go", Old: "open[i].Value.Branch = n.me.Branch", New: "_ = i",
		},
		"a former machine counts beside its spare": {
			File: "internal/consensus/record/spare.go", Old: "return s.Ticket == ticket && s.Since > since", New: "return false",
		},
		"a blackout renames what the disks prove decided": {
			File: "internal/consensus/paxos/blackout.go", Old: "n.learn(n.proven()...)", New: "",
		},
		"the leader's fast clock is believed": {
			File: "internal/consensus/paxos/clock.go", Old: "median.Add(MaxClockLead)", New: "median.Add(time.Minute)",
		},
		"the leader's slow clock is believed": {
			File: "internal/consensus/paxos/clock.go", Old: "max(n.me.Clock, median)", New: "n.me.Clock",
		},
		"a status that was long under way is a fresh reading": {
			File: "internal/consensus/paxos/clock.go", Old: ".Abs()-returnGrace", New: ".Abs()-time.Hour",
		},
		"leases run on the wall clocks": {
			File: "internal/consensus/record/step.go", Old: "clock.Time += stream.Time(v.Step.Micros)", New: "clock.Time = max(clock.Time, v.Time)",
		},
		"a step counts after any values": {
			File: "internal/consensus/record/step.go", Old: "case v.Step.After == clock.Trail:", New: "default:",
		},
		"a new leader's step overlaps those that it proposes again": {
			File: "internal/consensus/paxos/leader.go", Old: "n.lead.unsealed = true", New: "n.lead.unsealed, n.lead.steps.knownAt = true, n.log.knownAt",
		},
		"a new leader counts from its election": {
			File: "internal/consensus/paxos/leader.go", Old: "n.lead.unsealed = true", New: "n.lead.unsealed, n.lead.steps.knownAt = true, n.now",
		},
		"two states at one index are granted": {
			File: "internal/consensus/metadata/snapshots.go", Old: "kept.Index > 0 && kept.Snapshot != next", New: "kept.Index > 0 && false",
		},
		"a snapshot is granted behind a trim": {
			File: "internal/consensus/metadata/snapshots.go", Old: "case index+1 < s.ReleasedBefore:", New: "case false:",
		},
		"a publish outlives a sweep": {
			File: "internal/consensus/metadata/snapshots.go", Old: "p.Sweeps != s.SweepsOf(next.Snapshot)", New: "false",
		},
		"a sweep takes bytes that were asked for since": {
			File: "internal/server/snapshot/shelf.go", Old: "f.hold == hold", New: "f.hold >= hold",
		},
		"a publisher hears one core too few": {
			File: "internal/server/snapshot/peers.go", Old: "peers, majorityOf(peers)-1,", New: "peers, majorityOf(peers)-2,",
		},
		"a sweep waits for no decision": {
			File: "internal/server/snapshot/keeper.go", Old: " || k.decide(ctx, unwanted.MetaChange()) != nil", New: "",
		},
		"an operator's trim passes the snapshots": {
			File: "internal/server/snapshot/trim.go", Old: "PastSnapshot: pastSnapshot", New: "PastSnapshot: true",
		},
		"readers lose the command at the trim point": {
			File: "internal/server/retention/point.go", Old: "OldestAfterTrim(index)", New: "OldestAfterTrim(index + 1)",
		},
		"a refused metadata change passes for granted": {
			File: "internal/server/steward/metachanges.go", Old: "verdict = err", New: "verdict = nil",
		},
		"a change that is not decided passes for done": {
			File: "internal/server/steward/changes.go", Old: "return connect.NewError(connect.CodeUnavailable, err)", New: "return nil",
		},
		"a scrub reads nothing": {
			File: "internal/server/steward/scrub.go", Old: "Rest: rest}.Run()", New: "Rest: rest}.Rest(1)",
		},
		"a spare's record drops its seat": {
			File: "internal/server/steward/spares.go", Old: "next := list.Cores", New: "next := list.Told; next.Seats[list.Unrecorded[0]] = metadata.Seat{}",
		},
		"a metadata change is judged again": {
			File: "internal/consensus/metadata/metadata.go", Old: "; repeat || !d.covers(seen)", New: "; repeat && !d.covers(seen)",
		},
		"a checkpoint forgets the metadata": {
			File: "internal/consensus/sequencer/table.go", Old: "len(t.clients)), t.metaTable", New: "len(t.clients)), metadata.Table{}",
		},
		"a checkpoint takes commands that nobody gave up": {
			File: "internal/consensus/paxos/transfer.go", Old: "last.NextIndex() > n.view.DeletedBefore()", New: "false",
		},
		"the core that keeps least holds": {
			File: "internal/server/retention/retention.go", Old: "least = min(least, own)", New: "least = max(least%math.MaxUint64, own)",
		},
		"a retention passes the snapshots": {
			File: "internal/consensus/metadata/retention.go", Old: "min(e.Before, floor, ", New: "min(e.Before, floor|e.Before, ",
		},
		"a value orders its batches after any others": {
			File: "internal/consensus/record/step.go", Old: "max(v.Step.After, 1) != max(trail, 1)", New: "false",
		},
		"a leader orders batches that blocks may have had": {
			File: "internal/consensus/paxos/slots.go", Old: "max(n.origins[c].blindTo, last)", New: "0",
		},
		"an open block gets the time after an outage": {
			File: "internal/consensus/paxos/leader.go", Old: "n.endOldBlock()", New: "",
		},
		"time may go back": {
			File: "internal/consensus/sequencer/sequencer.go", Old: "max(s.time, s.last.Time)", New: "s.time",
		},
		"a gap ends with what is only proposed": {
			File: "internal/consensus/paxos/gap.go", Old: "Slot: leader.Applied, Trail", New: "Slot: max(leader.Applied, leader.Proposed), Trail",
		},
		"a gap's promise obliges nobody": {
			File: "internal/consensus/paxos/promise.go", Old: "s.floor() <= n.me.Applied", New: "s.Applied <= n.me.Applied",
		},
		"a gap is left out of a read": {
			File: "internal/consensus/paxos/read.go", Old: "return n.me.floor()", New: "return n.me.Applied",
		},
		"a gap closes with any accepts": {
			File: "internal/consensus/paxos/parking.go", Old: "if trail == mark.Trail {", New: "if true {",
		},
		"a gap is given up before all have answered": {
			File: "internal/consensus/paxos/parking.go", Old: "r.Answered != n.othersAsked() || !r.Enough || r.RecoveredSuffice", New: "false",
		},
		"a gap is given up although a core has its slots": {
			File: "internal/consensus/paxos/parking.go", Old: "return holders == 0 &&", New: "return holders|1 != 0 &&",
		},
		"a gap is left out of a new segment": {
			File: "internal/storage/store/append.go", Old: "if w.gap.End().Slot > 0 {", New: "if false {",
		},
		"a gap's files go before blocks have their slots": {
			File: "internal/storage/store/parked.go", Old: "p.last <= l.last.LastSlot", New: "p.last <= l.last.LastSlot+1",
		},
		"a new segment's name is not synced": {
			File: "internal/storage/store/publish.go", Old: "err = f.fs.SyncDir(f.dir)", New: "if name == metaName { err = f.fs.SyncDir(f.dir) }",
		},
		"a start trusts the blocks of the last frame": {
			File: "internal/storage/store/open.go", Old: "if recovered && marked == l.w.synced {", New: "if true {",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel() // most of a short search is its build
			test := cmp.Or(stagedBy[name], "TestSeeds")
			if strings.HasPrefix(name, "a condition") {
				test = "TestGroupSeeds"
			}
			args := []string{"./internal/rigs/sim/agreement", "-vet=off", "-cpu", "8", "-run", test, "-seeds", "10000", "-failures", "1", "-safety"}
			if strings.HasPrefix(name, "a gap") {
				args = append(args, "-gaps")
			}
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
		{"consensus/paxos/disk.go", "maxUnsyncedBytes", "4096"},
		{"consensus/paxos/slots.go", "maxAheadSlots", "16"},
		{"consensus/paxos/slots.go", "maxAheadBytes", "4096"},
		{"consensus/record/gap.go", "MaxStretches", "3"},
		{"consensus/paxos/repair.go", "maxFetchSlots", "4"},
		{"consensus/paxos/repair.go", "maxWantBytes, minWants, maxWants", "4096, 8, 14 //"},
		{"consensus/paxos/spread.go", "maxOpenBytes", "2048"},
		{"consensus/paxos/transfer.go", "maxWindowBytes", "4096"},
		{"consensus/paxos/holes.go", "fillWindowBytes, fillRunBytes", "1024, 2048 //"},
		{"consensus/paxos/feed.go", "pieceBytes", "64"},
		{"consensus/sequencer/sequencer.go", "fullBlockBytes", "64"},
		{"consensus/sequencer/sequencer.go", "fullBlockSlots", "4"},
		{"storage/store/append.go", "maxSegmentBlocks", "8"},
		{"storage/store/append.go", "maxBlockSpans", "2"},
	} {
		old := bound.name + " = "
		edits = append(edits, plant.Edit{File: "internal/" + bound.file, Old: old, New: old + bound.value + " + 0*"})
	}
	// Pieces count as come only up to maxWindowBytes, which no real block is near. So a larger one must go whole.
	const cuts = "return f.request.Pieces && "
	edits = append(edits, plant.Edit{File: "internal/consensus/paxos/feed.go", Old: cuts, New: cuts + "blockCost(m.Block) <= maxWindowBytes && "})
	args := []string{"./internal/rigs/sim/agreement", "-vet=off", "-v", "-run", "TestSeeds"}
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
