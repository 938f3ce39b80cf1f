package stream

// A program reads every format up to Latest, and writes the one in force. That rises only when an operator
// finalizes, so programs of two releases run side by side until then. docs/formats.md says how to add a format.

import (
	"errors"
	"fmt"
	"math"
)

// Format says by which rules a block's body was made. Blocks of formats 1 to 4 do not say, and have 0.
type Format uint8

const (
	// Format5 is the first whose entries have kinds.
	Format5 Format = 5
	// Format6 has the same layouts, but more metadata, and other rules for leases.
	Format6 Format = 6
	// Format7 adds groups, and has other metadata and rules.
	Format7 Format = 7

	// Oldest is the earliest format in which a cluster serves, that of the release from which this one rolls.
	// Earlier ones are only replayed.
	Oldest = Format6
)

// ErrLaterFormat is the cause of a program's refusal to read what a later one has written.
var ErrLaterFormat = errors.New("this version of tidewater is too old")

// FormatOf takes a number from the network or from a file, which may be any.
func FormatOf[N uint32 | uint64](number N) Format { return Format(min(number, math.MaxUint8)) }

// Check returns an error that matches ErrLaterFormat, unless this program reads f.
func (f Format) Check() error {
	if f <= Latest {
		return nil
	}
	return fmt.Errorf("%w: the cluster has finalized format %d, and it reads up to format %d. "+
		"Install a later version, or rebuild with one; no data is harmed", ErrLaterFormat, f, Latest)
}
