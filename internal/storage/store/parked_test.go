package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// parkingLot is a log that has passed slot 10, and accepted 11 and 12.
type parkingLot struct {
	*testing.T
	fs   *faultfs.Memory
	log  *store.Log
	park record.Park // of slot 11
}

func newParkingLot(t *testing.T, seed uint64) *parkingLot {
	p := &parkingLot{T: t, fs: faultfs.NewMemory(rand.New(rand.NewPCG(seed, 0)))}
	p.reopen()
	gap := record.Gap{}.Passing(7, record.Mark{Slot: 10, Trail: 99})
	p.append(gap)
	for slot := uint64(12); slot >= 11; slot-- {
		batch := record.Batch{ID: record.BatchID{Run: 1, Seq: slot}, Entries: []byte("some commands")}
		value := record.Value{Batches: []record.BatchID{batch.ID}}
		p.append(batch, record.Accept{Slot: slot, Ballot: record.Ballot{Round: 1}, Value: value})
		p.park.Parked = record.Parked{After: gap.End(), Values: []record.Value{value}, Batches: []record.Batch{batch}}
	}
	p.park.Gap = gap.Parking(p.park.Parked)
	return p
}

func (p *parkingLot) reopen() record.State {
	p.fs.SetHook(nil)
	p.fs.PowerCut()
	log, state, err := store.Open(store.Config{FS: p.fs, Dir: "/data", MarkDir: "/marks", Identity: store.Identity{Cluster: "test", Cores: 3}})
	if err != nil {
		p.Fatal(err)
	}
	p.log = log
	return state
}

func (p *parkingLot) append(records ...record.Record) {
	if err := p.log.Append(records); err != nil {
		p.Fatal(err)
	}
}

func (p *parkingLot) files() (count int) {
	for name := range p.fs.Snapshot("/data") {
		if strings.HasSuffix(name, ".parked") {
			count++
		}
	}
	return count
}

func TestASlotIsAcceptedOrParkedWhereverThePowerFails(t *testing.T) {
	for steps, done := 0, false; !done; steps++ {
		p, left := newParkingLot(t, uint64(steps)), steps
		p.fs.SetHook(func(faultfs.Op, string) error {
			if left--; left < 0 {
				return faultfs.ErrDead
			}
			return nil
		})
		done = p.log.Append([]record.Record{p.park, record.Release{IDs: p.park.Parked.Values[0].Batches}}) == nil
		p.reopen()
		state := p.reopen() // The first start's segment must repeat it.
		parked, _ := p.log.ReadParked(7, 11)
		isParked := reflect.DeepEqual(state.Gap, p.park.Gap) && reflect.DeepEqual(parked, p.park.Parked) && len(state.Accepts) == 1
		isAccepted := state.Gap.End().Slot == 10 && len(state.Accepts) == 2 && len(state.Batches) == 2
		if !isParked && (done || !isAccepted) {
			t.Fatalf("after %d steps the log has %+v, and has parked %+v", steps, state, parked)
		}
	}
}

func TestAParkedSlotStaysUntilABlockHoldsIt(t *testing.T) {
	p := newParkingLot(t, 1)
	p.append(p.park, record.Block{Header: stream.Header{Number: 1, FirstIndex: 1, LastSlot: 10}})
	if state := p.reopen(); p.files() != 1 || state.Gap.End().Slot != 11 {
		t.Fatalf("before its block there are %d files, and the gap %+v", p.files(), state.Gap)
	}
	p.append(record.Block{Header: stream.Header{Number: 2, FirstIndex: 1, LastSlot: 11}})
	if files, state := p.files(), p.reopen(); files != 0 || state.Gap.End().Slot != 0 {
		t.Errorf("after its block there are %d files, and the gap %+v", files, state.Gap)
	}
}

func TestADamagedParkedSlotIsAnErrorAndItsGapStays(t *testing.T) {
	p := newParkingLot(t, 1)
	p.append(p.park)
	p.fs.Spoil("/data/7-11-11.parked", 20)
	state := p.reopen()
	if _, err := p.log.ReadParked(7, 11); !errors.Is(err, store.ErrDamaged) || state.Gap.End().Slot != 11 {
		t.Errorf("got %v, with the gap %+v", err, state.Gap)
	}
}

func TestAForsakenGapTakesItsAcceptsAndLeavesItsFiles(t *testing.T) {
	p := newParkingLot(t, 1)
	p.append(p.park, record.Forsake{After: 10})
	if state := p.reopen(); state.Gap.End().Slot != 0 || len(state.Accepts) != 0 || p.files() != 1 {
		t.Errorf("got %+v, and %d files", state, p.files())
	}
}

func TestVerifyReadsWhatIsParked(t *testing.T) {
	const file = "/data/7-11-11.parked"
	for name, harm := range map[string]func(*faultfs.Memory) error{
		"sound":   func(*faultfs.Memory) error { return nil },
		"flipped": func(fs *faultfs.Memory) error { fs.Spoil(file, 20); return nil },
		"missing": func(fs *faultfs.Memory) error { return fs.Remove(file) },
	} {
		p := newParkingLot(t, 1)
		p.append(p.park)
		if err := errors.Join(p.log.Close(), harm(p.fs)); err != nil {
			t.Fatal(err)
		}
		report, err := store.Verify(p.fs, "/data")
		if err != nil || errors.Is(report.Err(), store.ErrDamaged) != (name != "sound") {
			t.Errorf("with the file %s: %v, and the report says %v", name, err, report.Err())
		}
	}
}

func TestDamageToOneParkedSlotCostsNoOther(t *testing.T) {
	p := newParkingLot(t, 1)
	batch := record.Batch{ID: record.BatchID{Run: 1, Seq: 13}, Entries: []byte("later commands")}
	both := p.park.Parked
	both.Values, both.Batches = append(both.Values, record.Value{Batches: []record.BatchID{batch.ID}}), append(both.Batches, batch)
	p.append(record.Park{Gap: record.Gap{}.Passing(7, both.After).Parking(both), Parked: both})
	const name = "7-11-12.parked"
	p.fs.Spoil("/data/"+name, bytes.Index(p.fs.Snapshot("/data")[name], batch.Entries))
	_, err := p.log.ReadParked(7, 11)
	knownbug.Always(t, "One flipped bit costs a late core all the votes in that file", "*the parked slot 11 is damaged: "+name+": *", err)
}
