// Package arena lends large buffers from memory that the garbage collector does
// not know. They are never zeroed, and they do not count toward the collector's
// goal, which would double what they cost.
package arena

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"tidewater.example/tidewater/internal/base/loan"
)

const pageBytes = 4 << 10

// extent is a run of free bytes.
type extent struct{ from, to int }

// Arena is safe for concurrent use. It always lends the lowest place that fits,
// so the pages that it ever touches are few more than it lends at a time.
type Arena struct {
	memory []byte

	mu     sync.Mutex // guards the fields below
	free   []extent   // rising, and none touches the next
	closed bool
}

// New reserves address space, and takes memory only as it is used.
func New(bytes int) (*Arena, error) {
	memory, err := reserve(bytes)
	if err != nil {
		return nil, fmt.Errorf("reserve %d MiB for blocks: %w", bytes>>20, err)
	}
	return &Arena{memory: memory, free: []extent{{0, bytes}}}, nil
}

// Close lends no more, and gives the memory back as soon as all buffers have returned.
func (a *Arena) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	a.unreserveIfDone()
}

func (a *Arena) unreserveIfDone() {
	if a.closed && len(a.free) == 1 && a.free[0] == (extent{0, len(a.memory)}) {
		unreserve(a.memory)
		a.free = nil
	}
}

// Get returns a buffer with stale contents, or nil if there is no room.
func (a *Arena) Get(bytes int) []byte {
	size := (bytes + pageBytes - 1) / pageBytes * pageBytes
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.free, func(e extent) bool { return e.to-e.from >= size })
	if i < 0 || size == 0 || a.closed {
		return nil
	}
	from := a.free[i].from
	if a.free[i].from += size; a.free[i].from == a.free[i].to {
		a.free = slices.Delete(a.free, i, i+1)
	}
	return a.memory[from : from+bytes : from+size]
}

// Put takes back what Get returned, once.
func (a *Arena) Put(buffer []byte) {
	from := int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) - uintptr(unsafe.Pointer(unsafe.SliceData(a.memory))))
	e := extent{from, from + cap(buffer)}
	a.mu.Lock()
	defer a.mu.Unlock()
	i, _ := slices.BinarySearchFunc(a.free, from, func(e extent, from int) int { return e.from - from })
	j := i
	if (i > 0 && a.free[i-1].to > e.from) || (j < len(a.free) && a.free[j].from < e.to) {
		panic("arena: a buffer came back twice")
	}
	loan.End(buffer)
	if i > 0 && a.free[i-1].to == e.from {
		i--
		e.from = a.free[i].from
	}
	if j < len(a.free) && a.free[j].from == e.to {
		e.to = a.free[j].to
		j++
	}
	a.free = slices.Replace(a.free, i, j, e)
	a.unreserveIfDone()
}
