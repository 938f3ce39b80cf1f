package progress

// A worker is a node, a subscription's name and an id, which may be empty. It has one process at a time, and
// belongs to the credentials that used it first. Nothing else tells workers apart.
//
// A later process under an id ends the earlier. One without an id is never ended, since its program may be older
// than ids. So if two such processes are seen to work at once, or the later on fewer keys, or one with other credentials is, the
// worker is shared: nobody can tell any longer who is missing, and it has no place until an operator retires it.

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxWorkers bounds those that a node lists. It is as many as the roster holds of one node.
	MaxWorkers = metadata.MaxSubscriptions
	// maxProcesses bounds those that are kept of one worker, beside those in a call.
	maxProcesses = 512
	// maxReplaced is how many of its earlier processes a worker with an id goes on refusing.
	maxReplaced = 64
	// lastWordTakes is for how long a process's last report may trail the start of its successor.
	lastWordTakes = stream.DeliveryDeadline / 2
)

// ErrReplaced ends a subscription whose worker has a later process.
var ErrReplaced = errors.New("a later process has taken over this worker's id at its depot; " +
	"stop this one, or give each worker an id of its own")

// worker is the board's record of one. The board's mutex guards it.
type worker struct {
	Roll
	board    *Board
	name, id string
	// listed says that the node misses it, and asks the cores to declare it. queued says that it waits for room to be listed.
	// One that is neither, as just after a retirement, is kept only while a process runs.
	listed, queued bool
	// since is when it came on the board, and firstIndex the node's next index then.
	since      time.Duration
	firstIndex uint64
	// processes has those that run, or else the last that did.
	processes map[*Reader]struct{}
	// newest is the last of them that began to work, at newestAt.
	newest   *Reader
	newestAt time.Duration
	// keys are the last that one of them has worked on, as in Reader, and declaredKeys stand for them in the roster.
	keys, declaredKeys []string
	// replaced has the instances that a later one has ended, the oldest first.
	replaced []uint64
	// latest is the instance of the last process under its id, or 0. That may have been before the node's start.
	latest uint64
}

// worker returns the record of one, which may be new.
func (b *Board) worker(now time.Duration, name, id string) *worker {
	if b.workers[name] == nil {
		b.workers[name] = map[string]*worker{}
	}
	if b.workers[name][id] == nil {
		b.workers[name][id] = &worker{board: b, name: name, id: id, since: now, firstIndex: b.next, processes: map[*Reader]struct{}{}}
	}
	return b.workers[name][id]
}

// workersOf returns those of a name, without the processes that no longer count.
func (b *Board) workersOf(now time.Duration, name string) (all []*worker) {
	for _, w := range b.workers[name] {
		w.sweep(now)
	}
	hasIDs := false
	for id := range b.workers[name] {
		hasIDs = hasIDs || (id != "" && !metadata.IsStray(id))
	}
	for id, w := range b.workers[name] {
		declared := id != "" || w.Held || w.Processes > 0 || len(w.processes) > 0 || !hasIDs // as in metadata.Member.Declared
		if declared && !w.Released {
			all = append(all, w)
		}
	}
	return all
}

// key returns NAME or NAME/ID.
func (w *worker) key() string {
	if w.id == "" {
		return w.name
	}
	return w.name + "/" + w.id
}

// owns reports whether a process has the worker's credentials, or would be the first to give it any.
func (w *worker) owns(r *Reader) bool { return !w.Held || w.Holder == identity.FoldName(r.who.Holder) }

// ownProcesses yields those that may speak for the worker.
func (w *worker) ownProcesses(yield func(*Reader) bool) {
	for r := range w.processes {
		if w.owns(r) && !yield(r) {
			return
		}
	}
}

// admit takes a process that it does not have.
func (w *worker) admit(now time.Duration, r *Reader) error {
	if slices.Contains(w.replaced, r.who.Instance) || w.hasLater(now, r) {
		return ErrReplaced
	}
	if len(w.processes) >= maxProcesses {
		w.share()
		w.dropOneBetweenCalls()
	}
	if w.id != "" && !r.who.Guest {
		r.replaced, r.replace = context.WithCancel(context.Background())
		w.endEarlier(r)
	}
	w.processes[r], r.worker = struct{}{}, w
	return nil
}

// hasLater reports whether a process runs under the id that began after another. The order in which
// they come does not tell, if the node has restarted, or the earlier has been at a standby.
func (w *worker) hasLater(now time.Duration, than *Reader) bool {
	if w.id == "" || than.who.Age == 0 {
		return false
	}
	for r := range w.processes {
		sameHolder := identity.FoldName(r.who.Holder) == identity.FoldName(than.who.Holder)
		if sameHolder && r.isLater(now, than) {
			return true
		}
	}
	return false
}

// isLater reports whether it runs, and its age shows that it began after a process that has told its own.
func (r *Reader) isLater(now time.Duration, than *Reader) bool {
	return r.who.Age > 0 && r.runs(now) && r.startedAt-than.startedAt >= lastWordTakes
}

// endEarlier ends the process that has the credentials of a later one. Nobody can end one that has others.
func (w *worker) endEarlier(later *Reader) {
	for r := range w.processes {
		if identity.FoldName(r.who.Holder) == identity.FoldName(later.who.Holder) {
			r.replace()
			w.board.drop(r)
			w.refuse(r.who.Instance)
		}
	}
	if !w.owns(later) || later.isInside() || later.who.Instance == w.latest {
		return
	}
	// The last one from before the node's start is the earlier, unless an age can yet show otherwise.
	if w.latest != 0 && later.who.Age == 0 {
		w.refuse(w.latest)
	}
	w.latest = later.who.Instance
	w.board.changed.Raise()
}

func (w *worker) refuse(instance uint64) {
	if !slices.Contains(w.replaced, instance) {
		w.replaced = append(w.replaced[max(len(w.replaced)+1-maxReplaced, 0):], instance)
	}
}

func (w *worker) dropOneBetweenCalls() {
	for r := range w.processes {
		if r.open == 0 {
			w.board.drop(r)
			return
		}
	}
}

// hear takes a sign of life of one of its processes. w may be nil.
func (w *worker) hear(now time.Duration, r *Reader) {
	if w == nil || !w.listOrQueue() {
		return
	}
	if !w.Held {
		w.Holder, w.Held, w.Processes = identity.FoldName(r.who.Holder), true, max(w.Processes, 1)
		w.board.announce()
	}
	// A program in Go says when it is another node's worker. One in JSON may only look for a node that is not cut off.
	if !r.works && r.picksInstance() {
		return
	}
	if w.showsSharing(now, r) {
		w.share()
	}
	if !r.noted {
		r.noted, w.newest, w.newestAt = true, r, now
		w.board.claimed.Raise() // The roster may lack the holder until a report has a position.
	}
	w.compareKeys(r)
}

// noteEnd takes the end of a call that has got no page.
func (w *worker) noteEnd(now time.Duration, r *Reader) {
	if r.noted && w.showsSharing(now, r) {
		w.share()
	}
}

// showsSharing reports whether a word of a process that works proves that the worker has another beside it.
func (w *worker) showsSharing(now time.Duration, r *Reader) bool {
	switch {
	case !w.owns(r):
		return true
	case w.id != "" || w.newest == nil || w.newest == r:
		return false
	case r.isInside():
		return w.newest.open > 0
	}
	return r.noted && now-w.newestAt >= lastWordTakes
}

func (w *worker) share() {
	if !w.Shared() {
		w.Processes = 2
		w.board.announce()
	}
}

// list has the node miss the worker from now on, and reports whether there is room for that.
func (w *worker) list() bool {
	if b := w.board; !w.listed && b.listed < MaxWorkers {
		w.leaveQueue()
		w.listed = true
		b.listed++
		b.changed.Raise()
	}
	return w.listed
}

// retire clears the record. The next sign of life begins it anew.
func (w *worker) retire(now time.Duration) {
	if w.listed {
		w.board.listed--
		w.board.changed.Raise()
	}
	w.leaveQueue()
	w.Roll, w.listed, w.newest = Roll{}, false, nil
	w.keys, w.declaredKeys = nil, nil
	for r := range w.processes {
		r.noted = false
	}
	w.sweep(now)
}

// heedSilent takes the signs of life of processes that make no call.
func (w *worker) heedSilent(now time.Duration) {
	for r := range w.processes {
		if r.isInside() && r.open > 0 && !r.noted { // It makes no further call, and its life is certain.
			w.hear(now, r)
		}
		if !w.Shared() && r != w.newest && r.lingers() && w.showsSharing(now, r) {
			w.share()
		}
	}
}

// sweep drops the processes that have ended. A worker that is missed keeps its last, for its position.
func (w *worker) sweep(now time.Duration) {
	if w.queued && w.list() {
		w.board.announce()
	}
	w.heedSilent(now)
	var last *Reader
	running := 0
	for r := range w.ownProcesses {
		if r.runs(now) {
			running++
		}
		if last == nil || r.heardAt > last.heardAt {
			last = r
		}
	}
	for r := range w.processes {
		if !r.runs(now) && (r != last || running > 0 || !w.isMissed()) && (w.Shared() || !r.lingers()) {
			w.board.drop(r)
		}
	}
	assert.That(w.id == "" || !w.Held || running <= 1, "a worker with an id has one process at a time")
	if names := w.board.workers; !w.isMissed() && len(w.processes) == 0 {
		delete(names[w.name], w.id)
		if len(names[w.name]) == 0 {
			delete(names, w.name)
		}
	}
}
