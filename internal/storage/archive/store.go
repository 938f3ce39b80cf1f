package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
)

// Store holds objects under names whose parts are joined by slashes. It is safe for concurrent use.
type Store interface {
	// Put durably makes or replaces an object. Nobody sees a part of it. A size of -1 is unknown.
	Put(ctx context.Context, name string, content io.Reader, size int64) error
	// Create is Put for an archive's first object, and leaves one that exists as it is.
	Create(ctx context.Context, name string, content []byte) error
	// Get opens an object. Its error matches fs.ErrNotExist only if there is none. A size of -1 is unknown.
	Get(ctx context.Context, name string) (content io.ReadCloser, size int64, _ error)
	// Stamp returns a text that stays the same while an object does, and that a copy of the object does not have.
	Stamp(ctx context.Context, name string) (string, error)
	// Host returns a text that tells the machine or server which has the store from one which has a clone of it.
	Host() (string, error)
	// List yields the last parts of the names of what lies directly in a folder, which may be "" or missing.
	// Objects come in order, and so do folders.
	List(ctx context.Context, folder string) iter.Seq2[string, error]
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
	// String says where the store is, with no secret.
	String() string
}

// Bucket is a Store whose server may go on listing a folder that has lost its objects.
type Bucket interface {
	Store
	// HasObjects reports whether a name is that of an object, or of a folder with one at any depth.
	HasObjects(ctx context.Context, name string) (bool, error)
}

// maxObjectBytes bounds every object but a snapshot, compressed or not. Only a client table of format 4 comes near it.
const maxObjectBytes = 512 << 20

func put(ctx context.Context, s Store, name string, content []byte) error {
	return s.Put(ctx, name, bytes.NewReader(content), int64(len(content)))
}

// get reads an object, into buffer if that has room.
func get(ctx context.Context, s Store, name string, buffer []byte) ([]byte, error) {
	content, err := openObject(ctx, s, name)
	if err != nil {
		return nil, err
	}
	tooLarge := &DamageError{name, errors.New("it is larger than any object")}
	if content.size > maxObjectBytes {
		return nil, errors.Join(tooLarge, content.Close())
	}
	if room := content.size + bytes.MinRead; int64(cap(buffer)) < room {
		buffer = make([]byte, room+room/8)
	}
	object := bytes.NewBuffer(buffer[:0])
	size, err := object.ReadFrom(io.LimitReader(content, maxObjectBytes+1))
	if size > maxObjectBytes {
		err = tooLarge
	}
	return object.Bytes(), errors.Join(err, content.Close())
}

// listed yields the names in a folder that are an archive's. Other people's files are left alone.
func listed[Name any](ctx context.Context, s Store, folder string, parse func(string) (Name, bool),
) iter.Seq2[Name, error] {
	return func(yield func(Name, error) bool) {
		for text, err := range s.List(ctx, folder) {
			name, ok := parse(text)
			if (ok || err != nil) && !yield(name, err) {
				return
			}
		}
	}
}

func listAll[Name any](ctx context.Context, s Store, folder string, parse func(string) (Name, bool),
) (all []Name, _ error) {
	for name, err := range listed(ctx, s, folder, parse) {
		if err != nil {
			return nil, err
		}
		all = append(all, name)
	}
	return all, nil
}
