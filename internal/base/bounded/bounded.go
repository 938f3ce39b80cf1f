// Package bounded reads files whose size nothing else bounds, so that a wrong path,
// such as that of a log or a device, gives a message and does not fill the memory.
package bounded

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
)

// Text is the limit for credentials, settings and the like. The largest of those,
// a full list of revocations, is under 4 MiB.
const Text = 16 << 20

// ErrTooLarge is the cause of a refusal.
var ErrTooLarge = errors.New("the file is too large")

// ReadFile returns the content of a file of at most limit bytes.
func ReadFile(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := ReadAll(file, limit)
	if errors.Is(err, ErrTooLarge) {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return data, errors.Join(err, file.Close())
}

// ReadAll is ReadFile for a file that is open.
func ReadAll(file io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(file, limit+1))
	if err := Check(int64(len(data)), limit); err != nil {
		return nil, err
	}
	return data, err
}

// Check refuses a file's size if it is over a limit.
func Check(size, limit int64) error {
	if size > limit {
		return fmt.Errorf("%w: one of its kind has at most %s", ErrTooLarge, humanize.IBytes(uint64(limit)))
	}
	return nil
}
