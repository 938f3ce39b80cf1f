package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/stream"
)

const (
	maxCommandsFileBytes = 1 << 30
	// sampleSize commands of a generator stand for all.
	sampleSize = 4000
	// The stream's rate is what Zstandard's fastest level leaves of runs of yardstickBytes, whatever the nodes do.
	yardstickBytes = 64 << 10
	leastRuns      = 16
)

// sampleCommands works out Sizes and Saving from the commands that the load names. A file is looked for from dir.
func (l *Load) sampleCommands(dir string) (err error) {
	var sample [][]byte
	switch {
	case l.Commands == "" && l.CommandsFile == "":
		return nil
	case len(l.Sizes) > 0 || l.Dispatch || (l.Commands != "" && l.CommandsFile != ""):
		return errors.New("give only one of sizes, commands and commands_file")
	case l.Commands != "":
		err = oneOf("commands", l.Commands, dispatch.Typical, dispatch.Signed, dispatch.Opaque)
		for g := dispatch.New(1, l.Commands); len(sample) < sampleSize; {
			sample = append(sample, g.Next())
		}
	default:
		l.Lines, err = readLines(dir, l.CommandsFile)
		sample = l.Lines
	}
	if err != nil {
		return err
	}
	l.Sizes = sizesOf(sample)
	l.Saving, err = savingOf(slices.Concat(sample...))
	return err
}

// readLines returns the lines of a file that are not empty, without their ends.
func readLines(dir, path string) (lines [][]byte, _ error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	text, err := bounded.ReadFile(path, maxCommandsFileBytes)
	if err != nil {
		return nil, fmt.Errorf("commands_file, whose path starts at the scenario's folder: %w", err)
	}
	number := 0
	for line := range bytes.SplitSeq(bytes.TrimPrefix(text, []byte("\uFEFF")), []byte("\n")) {
		number++
		line = bytes.TrimSuffix(line, []byte("\r"))
		if len(line) > stream.MaxCommandBytes {
			return nil, fmt.Errorf("line %d of %s is longer than a command's %d bytes", number, path, stream.MaxCommandBytes)
		}
		if len(line) > 0 {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s has no commands", path)
	}
	return lines, nil
}

// sizesOf groups commands by powers of two, and returns the mean size and the count of each group.
func sizesOf(commands [][]byte) (sizes []Size) {
	var groups [bits.UintSize]struct{ bytes, count float64 }
	for _, command := range commands {
		group := &groups[bits.Len(uint(len(command)))]
		group.bytes += float64(len(command))
		group.count++
	}
	for _, group := range groups {
		if group.count > 0 {
			sizes = append(sizes, Size{Bytes: int(math.Round(group.bytes / group.count)), Share: group.count})
		}
	}
	return sizes
}

// savingOf returns the share that compression takes off a text that is sent over and over.
func savingOf(text []byte) (float64, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return 0, err
	}
	for len(text) < leastRuns*yardstickBytes {
		text = append(text, text...)
	}
	left := 0
	for run := range slices.Chunk(text, yardstickBytes) {
		left += min(len(encoder.EncodeAll(run, nil)), len(run))
	}
	return 1 - float64(left)/float64(len(text)), nil
}

// RandomAt reports whether the commands that are due at t are replaced by as many random bytes.
func (l Load) RandomAt(t time.Duration) bool {
	random := l.Rate[0].Random
	for _, step := range l.Rate {
		if step.At <= t {
			random = step.Random
		}
	}
	return random
}

// CompressedShareAt returns what compression leaves of the commands that are due at t.
func (l Load) CompressedShareAt(t time.Duration) float64 {
	if l.RandomAt(t) {
		return 1
	}
	return 1 - l.Saving
}

// StreamRateAt returns the stream's rate at t, in bytes a second after compression.
func (l Load) StreamRateAt(t time.Duration) float64 {
	return l.RateAt(t) * l.MeanBytes() * l.CompressedShareAt(t)
}

// CompressedBacklog returns what compression leaves of the last bytes that were due before t.
func (l Load) CompressedBacklog(t time.Duration, bytes float64) (compressed float64) {
	const step = 100 * time.Millisecond
	changes := slices.ContainsFunc(l.Rate, func(r Rate) bool { return r.Random })
	for ; changes && t > 0 && bytes > 0; t -= step {
		due := min(l.RateAt(t-step)*l.MeanBytes()*step.Seconds(), bytes)
		compressed, bytes = compressed+due*l.CompressedShareAt(t-step), bytes-due
	}
	return compressed + bytes*l.CompressedShareAt(t)
}
