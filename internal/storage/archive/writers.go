package archive

// A clone of a volume has every mark of its original, and differs only in who reaches it, and where. So a store also notes
// the hosts and the credentials of its writers. A registered archive takes any other for one at a copy.

import (
	"context"
	"crypto/sha256"
	"fmt"

	"tidewater.example/tidewater/internal/network/identity"
)

const writersFolder = "writers"

func hostMark(id, host string) string { return originMark(id, "host", host) }

func writerMark(id, name string) string { return originMark(id, "name", name) }

// originMark outlasts a move, so that two writers can share a store once each has registered it.
func originMark(id, kind, value string) string {
	return fmt.Sprintf("%s/%s-%s_%x", writersFolder, Origin(id), kind, sha256.Sum256([]byte(value)))
}

// missingMarks returns those of this writer that the store lacks.
func (w *Writer) missingMarks(ctx context.Context, id string) (missing []string, _ error) {
	host, err := w.Store.Host()
	if err != nil {
		return nil, err
	}
	name := identity.FoldName(w.Registry.Caller().Self().Name)
	for _, mark := range []string{hostMark(id, host), writerMark(id, name)} {
		found, err := has(ctx, w.Store, mark)
		if err != nil {
			return nil, err
		}
		if !found {
			missing = append(missing, mark)
		}
	}
	return missing, nil
}
