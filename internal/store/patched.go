package store

// Earlier formats left a repaired block's damage in the last segment, which a start reads by
// frames. So a start reads it through the patches, and each frame's checksum still has to hold.

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/vfs"
)

// patchedFile is a segment in which the bodies of repaired blocks read as their patches.
type patchedFile struct {
	vfs.File
	good map[span][]byte
}

func (f patchedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	for at, data := range f.good {
		if from, to := max(offset, int64(at.offset)), min(offset+int64(n), at.end()); from < to {
			copy(b[from-offset:to-offset], data[from-int64(at.offset):])
		}
	}
	return n, err
}

// throughPatches returns a segment's file with the patches of its blocks laid over it.
func (f folder) throughPatches(s segment, file vfs.File) (vfs.File, error) {
	files, err := f.list()
	if err != nil || len(files.patches) == 0 || slices.Max(files.patches) < s.firstBlock {
		return file, err
	}
	patched := patchedFile{File: file, good: map[span][]byte{}}
	var patchErr error
	lay := func(it item) error {
		if it.kind != kindBlock {
			return nil
		}
		entry, err := decodeBlockEntry(it.data)
		if err != nil || !slices.Contains(files.patches, entry.header.Number) {
			return nil
		}
		patch, err := f.readPatch(entry.header.Number)
		if err != nil && !isDamage(err) {
			patchErr = err
		}
		if body := patch.Body; err == nil && patch.Header == entry.header && len(body) == entry.bodyBytes() && checksum(body) == entry.bodySum {
			for _, at := range entry.body {
				patched.good[at], body = body[:at.length], body[at.length:]
			}
		}
		return nil
	}
	// A block's entry has a checksum of its own, so it can be taken from a damaged frame.
	frames, err := newFrameScanner(file)
	for err == nil {
		var h frameHeader
		var payload []byte
		if h, payload, err = frames.peek(); err == nil {
			frames.pass(h)
			_ = eachItem(payload, h.payload.offset, lay) // The replay judges a malformed frame.
		}
	}
	if isDamage(err) { // Or the end of the file.
		err = nil
	}
	return patched, errors.Join(err, patchErr)
}
