package archives

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/stream"
)

// writers knows which format each caller of ReadRuns reads. The metadata has only that of an archive's last report,
// and a follower makes none while the stream is idle.
type writers struct {
	mu      sync.Mutex // guards formats
	formats []uint32
}

// add counts a call until it is removed.
func (w *writers) add(readsFormat uint32) (remove func()) {
	readsFormat = max(readsFormat, uint32(stream.Format5)) // v0.4.0 names none.
	w.mu.Lock()
	defer w.mu.Unlock()
	w.formats = append(w.formats, readsFormat)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.formats, readsFormat)
		w.formats = slices.Delete(w.formats, i, i+1)
	}
}

// oldest returns 0 if there is no call.
func (w *writers) oldest() uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.formats) == 0 {
		return 0
	}
	return slices.Min(w.formats)
}
