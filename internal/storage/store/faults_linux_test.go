package store_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestHolesOfFailedReadsAreDoubtedUntilTheyLastAndCloseWhenThosePass(t *testing.T) {
	for _, fault := range []error{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG} {
		for _, lasts := range []time.Duration{vfs.FaultPatience - 1, vfs.FaultPatience} {
			r := newFoundedRig(t)
			worn := &faultfs.Worn{FS: r.fs}
			r.config.FS = worn
			r.fill(60)
			r.checkpoint()
			r.restart()
			worn.FailReads(".log", fault)
			_, err := r.log.ReadBlock(1)
			wantError(t, err, store.ErrDamaged)
			began := time.Unix(1, 0)
			r.must(r.log.Reread(began))
			r.must(r.log.Reread(began.Add(lasts)))
			if doubts := r.log.Doubts(); doubts != (lasts < vfs.FaultPatience) || len(r.log.Holes()) == 0 {
				t.Fatalf("after %v of %q the holes are %v, and their doubt is %v", lasts, fault, r.log.Holes(), doubts)
			}
			worn.FailReads("", nil)
			r.must(r.log.Reread(began.Add(lasts)))
			if holes := r.log.Holes(); len(holes) > 0 {
				t.Fatalf("%v of %q leave the holes %v", lasts, fault, holes)
			}
			r.checkIntact()
		}
	}
}

// watched calls a function before each Open, and counts the files that are open.
type watched struct {
	vfs.FS
	before func(name string)
	open   int
}

func (w *watched) Open(name string) (vfs.File, error) {
	w.before(name)
	file, err := w.FS.Open(name)
	if err != nil {
		return nil, err
	}
	w.open++
	return watchedFile{file, w}, nil
}

type watchedFile struct {
	vfs.File
	fs *watched
}

func (f watchedFile) Close() error {
	f.fs.open--
	return f.File.Close()
}

func TestAStartWhoseStorageGoesAwayFailsAndLosesNothing(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(60)
	r.must(r.log.Append([]record.Record{record.Voter{Whole: true}}))
	r.must(r.log.Close())
	worn, config, last := &faultfs.Worn{FS: r.fs}, r.config, "/data/"+slices.Max(r.files(".log"))
	config.FS = &watched{FS: worn, before: func(name string) {
		if name == last {
			worn.FailReads(".log", syscall.EIO)
		}
	}}
	_, _, err := store.Open(config)
	wantError(t, err, syscall.EIO)
	if state := r.open(); !state.Recovered {
		t.Fatalf("the next start finds %+v", state)
	}
	r.checkIntact()
}

func TestNoTrimmedSegmentStaysOpen(t *testing.T) {
	r := newFoundedRig(t)
	disk := &watched{FS: r.fs, before: func(string) {}}
	r.config.FS = disk
	r.restart()
	r.fill(200)
	r.checkpoint()
	r.must(r.log.Trim(r.log.Last().NextIndex()))
	if disk.open > 0 {
		t.Fatalf("%d files are open for reading, and the folder has %v", disk.open, r.files(".log"))
	}
}

func TestAFailedSyncOfAnyFileEndsTheLog(t *testing.T) {
	for name, write := range map[string]func(*store.Log) error{
		"meta": func(l *store.Log) error { return l.Trim(l.Last().NextIndex()) },
		"a snapshot": func(l *store.Log) error {
			_, err := l.WriteSnapshot(1, strings.NewReader("state"), func(int64) int64 { return 0 }, func(stream.Snapshot) error { return nil })
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFoundedRig(t)
			r.appendBlock("command", 0)
			r.fs.SetHook(func(op faultfs.Op, _ string) error {
				if op == faultfs.OpSync {
					return syscall.EIO
				}
				return nil
			})
			wantError(t, write(r.log), syscall.EIO)
			r.fs.SetHook(nil)
			wantError(t, r.log.Append([]record.Record{record.Voter{}}), syscall.EIO)
		})
	}
}

func TestAStartLosesNothingWheneverItsStorageReturns(t *testing.T) {
	for opens := range 30 {
		r := newFoundedRig(t)
		r.fill(30)
		r.checkpoint()
		r.must(r.log.Trim(r.log.Last().NextIndex()))
		r.must(r.log.Append([]record.Record{record.Voter{Whole: true}}))
		for _, suffix := range []string{".log", ".checkpoint"} {
			r.must(r.log.Close())
			worn, config, left := &faultfs.Worn{FS: r.fs}, r.config, opens
			worn.FailReads(suffix, syscall.EIO)
			config.FS = &watched{FS: worn, before: func(string) {
				if left--; left < 0 {
					worn.FailReads("", nil)
				}
			}}
			if log, _, err := store.Open(config); err == nil {
				r.must(log.Close())
			}
			if state := r.open(); !state.Recovered {
				t.Fatalf("reads of %s failed for %d opens, and the next start finds %+v", suffix, opens, state)
			}
		}
	}
}

// newTrimmedRig has a log with a base that is some blocks before its oldest, and later checkpoints.
func newTrimmedRig(t *testing.T) (*rig, *faultfs.Worn) {
	r := newFoundedRig(t)
	worn := &faultfs.Worn{FS: r.fs}
	r.config.FS = worn
	r.restart()
	for block := 1; block <= 12; block++ {
		if r.appendBlock("command", 0); block%4 == 0 {
			r.checkpoint()
			r.restart()
		}
	}
	r.must(r.log.Trim(r.blocks[7].FirstIndex))
	return r, worn
}

func TestNoCheckpointGoesBecauseItCannotBeRead(t *testing.T) {
	for name, during := range map[string]func(*rig, *faultfs.Worn){
		"a start": func(r *rig, worn *faultfs.Worn) {
			worn.FailReads("12-13.checkpoint", syscall.EIO)
			r.must(r.log.Close())
			if state := r.open(); !state.Recovered || state.Checkpoint.Number != 8 {
				r.t.Fatalf("the start finds %+v", state)
			}
		},
		"a scrub": func(r *rig, worn *faultfs.Worn) {
			worn.FailReads(".checkpoint", syscall.EIO)
			if _, err := r.log.MendCheckpoints(func() error { return nil }); !errors.Is(err, syscall.EIO) {
				r.t.Errorf("the scrub says %v", err)
			}
		},
		"a trim past a hole that is in doubt": func(r *rig, worn *faultfs.Worn) {
			worn.FailReads(".log", syscall.EIO)
			_, err := r.log.ReadBlock(5)
			wantError(r.t, err, store.ErrDamaged)
			worn.FailReads("", nil)
			r.log.Uncache(5)
			r.must(r.log.Expire(r.blocks[8].FirstIndex))
		},
		"a repeated trim": func(r *rig, worn *faultfs.Worn) {
			worn.FailReads(".log", syscall.EIO)
			r.must(r.log.Trim(r.log.Oldest().FirstIndex))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, worn := newTrimmedRig(t)
			before := r.files(".checkpoint")
			during(r, worn)
			worn.FailReads("", nil)
			r.appendBlock("later", 0)
			r.checkpoint()
			if got := r.log.Checkpoints(); !slices.Equal(got, []uint64{4, 8, 12, 13}) || len(r.files(".checkpoint")) != len(got) {
				t.Fatalf("of %v and a new one, the log has %v, and the folder %v", before, got, r.files(".checkpoint"))
			}
		})
	}
}

func TestAStartThatDoesWithoutUnreadFilesRemovesNone(t *testing.T) {
	for _, suffix := range []string{".log", ".checkpoint"} {
		r, worn := newTrimmedRig(t)
		r.must(r.log.Close())
		before := r.fs.Snapshot("/data")
		worn.FailReads(suffix, syscall.EIO)
		log, _, err := store.Load(r.config)
		r.must(err)
		wantError(t, log.Unread(), store.ErrUnread)
		r.must(errors.Join(log.Begin(), log.Close()))
		after := r.fs.Snapshot("/data")
		for name, data := range before {
			if !bytes.Equal(after[name], data) && !bytes.Equal(after[name+".damaged"], data) {
				t.Errorf("%s is gone or changed after reads of %s failed", name, suffix)
			}
		}
	}
}
