package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
)

// patientDisk is for reading a data folder, so that a fault which passes is not called damage.
func patientDisk() vfs.FS { return &vfs.Patient{FS: vfs.OS{}} }

// lossFlag is for the commands that copy a log.
type lossFlag struct {
	Yes bool `help:"Do not ask if the log is damaged, may end too soon, or lacks old commands that other cores keep. \"tidewater verify\" shows what would be lost."`
}

// consent goes on with a damaged log only on the operator's word.
func (f lossFlag) consent(ctx context.Context) restore.Consent {
	return func(r store.Report) error {
		var warning strings.Builder
		if _, replaced := errors.AsType[restore.ReplacedError](r.Err()); replaced {
			warning.WriteString("the log would lack a snapshot; add an older backup or an archive that has it with --from\n")
		} else if _, expired := errors.AsType[restore.ExpiredError](r.Err()); expired {
			warning.WriteString("the log would lack old commands; add a backup or a core's folder that has them with --from\n")
		} else if r.Err() == nil {
			warning.WriteString("the log may end too soon; use a source that goes further, unless this is the best that is left\n")
		} else {
			warning.WriteString("the log is damaged; use another core or backup, unless this is the best that is left\n")
		}
		printLosses(&warning, r)
		if err := confirm(ctx, strings.TrimSpace(warning.String()), f.Yes); err != nil {
			return fmt.Errorf("%w; %w", restore.Refuse(r), err)
		}
		return nil
	}
}

// printLosses says what a restore of a log would lack.
func printLosses(w io.Writer, r store.Report) {
	lost := func(format string, args ...any) { fmt.Fprintf(w, "lost      "+format+"\n", args...) }
	for _, hole := range r.Holes {
		if first := max(hole.First, r.Oldest.FirstIndex); first < hole.Next {
			lost("commands %d to %d, which are damaged", first, hole.Next-1)
		} else {
			lost("damaged blocks before index %d, with no command that readers could get", hole.Next)
		}
	}
	if r.End.Number < r.Last.Number {
		lost("all after block %d, since no checkpoint follows the damage", r.End.Number)
		if first, next := r.End.NextIndex(), r.Last.NextIndex(); first < next {
			lost("so commands %d to %d; \"tidewater export --from INDEX\" prints the good ones", first, next-1)
		}
	}
	if r.Doubt != nil {
		for line := range strings.SplitSeq(r.Doubt.Error(), "\n") {
			fmt.Fprintf(w, "doubt     %s\n", line)
		}
	}
	if r.Lost != nil || r.Doubt != nil || r.End.Number < r.Last.Number {
		lost("any commands that were acknowledged from %d on", max(r.End.NextIndex(), r.Last.NextIndex()))
	}
	if r.Expired != nil {
		lost("%v", r.Expired)
	}
	if r.BadSnapshot != nil {
		for line := range strings.SplitSeq(r.BadSnapshot.Error(), "\n") {
			lost("%s", line)
		}
	}
}
