package main

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/dustin/go-humanize"

	"tidewater.example/tidewater/internal/base/decimal"
	"tidewater.example/tidewater/internal/stream"
)

// retentionFlags ask the cluster to delete old commands.
type retentionFlags struct {
	RetainSize         byteSize `help:"Delete the oldest commands beyond this size of log, such as 500GB. Give every core the same: the one that keeps most holds. Default: keep all." placeholder:"SIZE" env:"TIDEWATER_RETAIN_SIZE"`
	RetainAge          age      `help:"Delete commands older than this, such as 2w, 3d or 12h. Default: keep all." placeholder:"AGE" env:"TIDEWATER_RETAIN_AGE"`
	RetainPastSnapshot bool     `help:"Let those two delete even commands that a subscription needs, or after the newest snapshot. New depots then cannot start until there is a newer one." env:"TIDEWATER_RETAIN_PAST_SNAPSHOT"`
}

// Validate is called by the parser.
func (f retentionFlags) Validate() error {
	if f.RetainAge < 0 {
		return errors.New("--retain-age cannot be negative")
	}
	if f.RetainAge > 0 && time.Duration(f.RetainAge) < stream.DeliveryDeadline {
		return fmt.Errorf("--retain-age would keep commands for only %v, and their delivery may take %v", f.RetainAge, stream.DeliveryDeadline)
	}
	if f.RetainSize > 0 && f.RetainSize < 1e6 {
		return fmt.Errorf("--retain-size would keep only %d bytes; give 1MB or more, with its unit", f.RetainSize)
	}
	return nil
}

// arguments returns the flags that are set, as they stand on a command line.
func (f retentionFlags) arguments() (arguments []string) {
	if f.RetainSize != 0 {
		arguments = append(arguments, fmt.Sprintf("--retain-size=%d", f.RetainSize))
	}
	if f.RetainAge != 0 {
		arguments = append(arguments, fmt.Sprintf("--retain-age=%dns", f.RetainAge))
	}
	if f.RetainPastSnapshot {
		arguments = append(arguments, "--retain-past-snapshot")
	}
	return arguments
}

// byteSize is a flag such as 1024, 64KiB or 500GB.
type byteSize int64

// UnmarshalText is called by the parser.
func (s *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	*s = byteSize(n)
	if err != nil || *s < 0 || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%q is not a size such as 1024, 64KiB or 1.5TB", text)
	}
	return decimal.CheckPoint(string(text))
}

// age is a duration after which something is deleted, so it takes no spelling that could mean a longer one.
type age time.Duration

// leadsWithM matches an age whose largest unit may be meant as months.
var leadsWithM = regexp.MustCompile(`^\+?[0-9.]+ *[mM]`)

// UnmarshalText is called by the parser.
func (a *age) UnmarshalText(text []byte) error {
	if leadsWithM.Match(text) {
		return fmt.Errorf("%q could be meant as months; give months in days, as 180d, and minutes in hours or seconds, as 0.5h or 360s", text)
	}
	d, err := parseDuration(string(text))
	if err != nil {
		return err
	}
	*a = age(d)
	return decimal.CheckPoint(string(text))
}

func (a age) String() string { return time.Duration(a).String() }
