package core_test

// Real writers meet a real core, with clones, stores that are put back, lost calls, blackouts and restores.
// The checks know which volume each token was stored on, and nothing of how writers judge tokens.

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

var archiveSeeds = flag.Uint64("archive-seeds", 24, "how many seeds TestTheCoresDeleteNothingThatTheArchiveLacks runs")

func TestTheCoresDeleteNothingThatTheArchiveLacks(t *testing.T) {
	const steps = 30
	seeds := *archiveSeeds
	if testing.Short() {
		seeds /= 6
	}
	for seed := range seeds {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			w := newArchiveWorld(t, seed)
			for range steps {
				w.step()
				time.Sleep(time.Duration(w.random.Int64N(int64(4 * time.Second))))
				w.check()
			}
			w.checkThatItGoesOn()
		})
	}
}

// volume is one copy of the archive.
type volume struct {
	objects *archivetest.Store
	// had has the tokens that were ever stored on it, or on its original before it was cloned.
	had map[string]bool
}

// machine has a volume mounted at the archive's path. Nothing but their objects tells two volumes apart.
type machine struct {
	w            *archiveWorld
	volume       *volume // archiveWorld.mu guards it.
	stopFollower func()
}

type archiveWorld struct {
	*cluster
	random   *rand.Rand
	machines []*machine
	backup   faultfs.Snapshot
	// backedUp is how many commands the backup has.
	backedUp uint64

	mu      sync.Mutex // guards the fields below
	volumes []*volume
	// storedOn has the volume on which each token was first stored.
	storedOn map[string]*volume
	losses   *rand.Rand
}

// newArchiveWorld begins just after finalize, when the log names no token.
func newArchiveWorld(t *testing.T, seed uint64) *archiveWorld {
	w := &archiveWorld{
		cluster: newCoreIn(t, stream.Format6), random: rand.New(rand.NewPCG(seed, 1)), losses: rand.New(rand.NewPCG(seed, 2)),
		volumes: []*volume{{new(archivetest.Store), map[string]bool{}}}, storedOn: map[string]*volume{},
	}
	w.ctx = t.Context()
	for range 2 {
		w.machines = append(w.machines, &machine{w: w, volume: w.volumes[0], stopFollower: func() {}})
	}
	t.Cleanup(w.stopFollowers)
	w.archiveOnce(w.machines[0])
	w.must(w.cores[0].Decide(w.ctx, metadata.Finalize{Format: stream.Format7}))
	w.submitApart(w.dial(), 2)
	w.mount(w.machines[1], w.clone(w.volumes[0]))
	return w
}

func (w *archiveWorld) step() {
	place := w.random.IntN(len(w.machines))
	m := w.machines[place]
	note := func(what string, args ...any) { w.t.Log(append([]any{"machine", place, what}, args...)...) }
	synctest.Wait() // No volume changes between two calls of a writer that does not wait.
	switch w.random.IntN(16) {
	case 0, 1:
		w.submitApart(w.dial(), 1+w.random.IntN(3))
	case 2, 3, 4, 5, 6:
		_, err := m.writer().Once(w.ctx)
		note("runs once:", err)
	case 7:
		note("follows")
		m.follow()
	case 8:
		note("stops")
		m.stopFollower()
	case 9:
		note("clones its volume")
		w.clone(m.mounted())
	case 10:
		number := w.random.IntN(len(w.volumes))
		note("mounts", number)
		w.mount(m, w.volumes[number])
	case 11:
		note("mounts the archive")
		w.mount(m, w.holder())
	case 12, 13:
		before := 1 + w.random.Uint64N(uint64(len(w.committed))+1)
		note("trims", before, w.trim(before, true))
	case 14:
		note("sees a blackout")
		w.blackout()
	default:
		note("backs up or restores")
		w.backUpOrRestore()
	}
}

func (w *archiveWorld) backUpOrRestore() {
	if w.backup == nil {
		w.backup, w.backedUp = w.backUp(), uint64(len(w.committed))
		return
	}
	w.stop(0)
	maps.DeleteFunc(w.committed, func(index uint64, _ string) bool { return index > w.backedUp })
	w.restore(w.backup, 0)
	w.awaitReady(0)
	w.backup = nil
}

func (w *archiveWorld) clone(original *volume) *volume {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.volumes = append(w.volumes, &volume{copyOf(original.objects), maps.Clone(original.had)})
	return w.volumes[len(w.volumes)-1]
}

func (w *archiveWorld) mount(m *machine, v *volume) {
	w.mu.Lock()
	defer w.mu.Unlock()
	m.volume = v
}

func (w *archiveWorld) stopFollowers() {
	for _, m := range w.machines {
		m.stopFollower()
	}
}

// logsToken returns the token that the log names, and the log's first index.
func (w *archiveWorld) logsToken() (token string, oldest uint64) {
	oldest = w.cores[0].Status().GetOldestIndex()
	registered, err := w.remoteAs(identity.Operator).Archives(w.ctx)
	w.must(err)
	return registered[0].GetToken(), oldest
}

// holder returns the volume that has won the log's token, or the first.
func (w *archiveWorld) holder() *volume {
	token, _ := w.logsToken()
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(w.storedOn[token], w.volumes[0])
}

// check requires all that the core has deleted of each volume that has had the log's token.
func (w *archiveWorld) check() {
	token, oldest := w.logsToken()
	if token == "" && oldest > 1 {
		w.t.Fatalf("the log begins at %d, and names no token", oldest)
	}
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for number, v := range w.volumes {
		if !v.had[token] || oldest <= 1 {
			continue
		}
		if err := w.checkHas(copyOf(v.objects), oldest); err != nil {
			w.t.Fatalf("the log begins at %d, and volume %d has had its token: %v", oldest, number, err)
		}
	}
}

// checkHas returns nil if a store has the committed commands before an index.
func (w *archiveWorld) checkHas(objects archive.Store, before uint64) error {
	h, err := archive.OpenHistory(w.ctx, objects, 0, nil)
	if err != nil {
		return err
	}
	next := uint64(1)
	for block, err := range h.Read(w.ctx, archive.Query{}) {
		if err != nil {
			return err
		}
		for index, command := range block.Commands {
			if index != next || string(command.Data) != w.committed[index] {
				return fmt.Errorf("it has another command than %d", next)
			}
			if next++; next == before {
				return nil
			}
		}
	}
	return fmt.Errorf("it ends before %d", next)
}

// checkThatItGoesOn ends the faults. The holder of the token must then be taken, and release all.
func (w *archiveWorld) checkThatItGoesOn() {
	w.stopFollowers()
	w.submitApart(w.dial(), 2)
	time.Sleep(10 * time.Second) // A call that was given up may yet be decided.
	m := &machine{w: w, volume: w.holder()}
	token, _ := w.logsToken()
	writer := w.archiver(m)
	writer.Registry = &remote.Registry{Cluster: w.remoteAs(identity.Operator), Location: "s3://history", Name: "main", Replace: token == ""}
	_, err := writer.Once(w.ctx)
	w.must(err)
	w.trimByWriter(m, uint64(len(w.committed)))
	w.checkArchive(m, 1)
	w.must(w.remoteAs(identity.Operator).CheckReach(w.ctx, m))
}

func (m *machine) writer() *archive.Writer {
	writer, loss := m.w.archiver(m), []int{0, 0, 30, 100}[m.w.random.IntN(4)]
	writer.Registry, writer.Patience = lossyRegistry{writer.Registry, m.w, loss}, 5*time.Second
	return writer
}

func (m *machine) follow() {
	m.stopFollower()
	ctx, cancel := context.WithCancel(m.w.ctx)
	var running sync.WaitGroup
	writer := m.writer()
	running.Go(func() { _ = writer.Follow(ctx) }) // It may be refused.
	m.stopFollower = func() {
		cancel()
		running.Wait()
	}
}

func (m *machine) mounted() *volume {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	return m.volume
}

func (m *machine) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	v := m.mounted()
	if token, is := strings.CutPrefix(name, "tokens/"); is {
		m.w.mu.Lock()
		v.had[token], m.w.storedOn[token] = true, v
		m.w.mu.Unlock()
	}
	return v.objects.Put(ctx, name, content, size)
}

func (m *machine) Create(ctx context.Context, name string, content []byte) error {
	return m.mounted().objects.Create(ctx, name, content)
}

func (m *machine) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	return m.mounted().objects.Get(ctx, name)
}

func (m *machine) List(ctx context.Context, folder string) iter.Seq2[string, error] {
	return m.mounted().objects.List(ctx, folder)
}

func (m *machine) Delete(ctx context.Context, name string) error {
	return m.mounted().objects.Delete(ctx, name)
}

func (*machine) Stamp(context.Context, string) (string, error) { return "", nil }
func (*machine) Host() (string, error)                         { return "", nil }
func (*machine) String() string                                { return "the mount point" }

// lossyRegistry loses a writer's calls, and checks each exchange that is granted.
type lossyRegistry struct {
	archive.Registry
	w *archiveWorld
	// So many calls in a hundred are lost. Half as many lose only their answer.
	loss int
}

func (r lossyRegistry) send(call func() error) error {
	r.w.mu.Lock()
	isLost, losesAnswer := r.w.losses.IntN(100) < r.loss, r.w.losses.IntN(200) < r.loss
	r.w.mu.Unlock()
	if isLost {
		return errLostCall
	}
	err := call()
	if losesAnswer {
		return errLostCall
	}
	return err
}

func (r lossyRegistry) PassToken(ctx context.Context, id, from, to string) error {
	w := r.w
	return r.send(func() error {
		err := r.Registry.PassToken(ctx, id, from, to)
		w.mu.Lock()
		defer w.mu.Unlock()
		if err == nil && from != "" && !w.storedOn[to].had[from] {
			w.t.Errorf("volume %d has won an exchange of a token that it never had", slices.Index(w.volumes, w.storedOn[to]))
		}
		return err
	})
}

func (r lossyRegistry) Report(ctx context.Context, id string, epoch uint64, reach stream.Header, problem string) error {
	return r.send(func() error { return r.Registry.Report(ctx, id, epoch, reach, problem) })
}

func (r lossyRegistry) Confirm(ctx context.Context, q metadata.Question, found archive.Finding) error {
	return r.send(func() error { return r.Registry.Confirm(ctx, q, found) })
}
