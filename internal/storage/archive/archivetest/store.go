package archivetest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Store is an archive.Store in memory. The zero Store is empty.
type Store struct {
	mu      sync.Mutex
	objects map[string][]byte
	before  func(call, name string) error
}

// Before has a function run before each call, which is "put", "get", "list" or "delete". Its error fails the call.
func (s *Store) Before(hook func(call, name string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = hook
}

// Objects returns a copy of all objects, by name.
func (s *Store) Objects() map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.objects)
}

// SetObjects replaces all objects.
func (s *Store) SetObjects(objects map[string][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects = maps.Clone(objects)
}

func (s *Store) do(call, name string, work func() error) error {
	s.mu.Lock()
	before := s.before
	s.mu.Unlock()
	if before != nil {
		if err := before(call, name); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	return work()
}

func (s *Store) String() string { return "memory" }

// Put implements archive.Store.
func (s *Store) Put(_ context.Context, name string, content io.Reader, _ int64) error {
	object, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return s.do("put", name, func() error {
		s.objects[name] = object
		return nil
	})
}

// Create implements archive.Store.
func (s *Store) Create(_ context.Context, name string, content []byte) error {
	return s.do("put", name, func() error {
		if s.objects[name] == nil {
			s.objects[name] = content
		}
		return nil
	})
}

// Get implements archive.Store.
func (s *Store) Get(_ context.Context, name string) (io.ReadCloser, int64, error) {
	var object []byte
	err := s.do("get", name, func() error {
		object = s.objects[name]
		if object == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return io.NopCloser(bytes.NewReader(object)), int64(len(object)), err
}

// Stamp implements archive.Store.
func (s *Store) Stamp(context.Context, string) (string, error) { return fmt.Sprintf("%p", s), nil }

// Host implements archive.Store.
func (*Store) Host() (string, error) { return "", nil }

// List implements archive.Store.
func (s *Store) List(_ context.Context, folder string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		found := map[string]bool{}
		err := s.do("list", folder, func() error {
			prefix := strings.TrimPrefix(folder+"/", "/")
			for name := range s.objects {
				if rest, within := strings.CutPrefix(name, prefix); within {
					part, _, _ := strings.Cut(rest, "/")
					found[part] = true
				}
			}
			return nil
		})
		if err != nil {
			yield("", err)
			return
		}
		for _, name := range slices.Sorted(maps.Keys(found)) {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// Delete implements archive.Store.
func (s *Store) Delete(_ context.Context, name string) error {
	return s.do("delete", name, func() error {
		delete(s.objects, name)
		return nil
	})
}
