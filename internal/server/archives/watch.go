package archives

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

const (
	watchEvery = stream.DeliveryDeadline / 2
	// behindAfter is the lag that calls for a warning. At the peak, the log grows by 2.5 GB in that time.
	behindAfter = time.Minute
)

// watched is the archives' part of a core's status. Nobody changes it once it is made.
type watched struct {
	archives        []*v1.Archive
	warnings, notes []string
}

// Watch keeps the status up to date, so that asking for it reads no disk.
func (s *Service) Watch(ctx context.Context) {
	for {
		metaTable, changed, err := s.core.Metadata(ctx)
		if err != nil {
			return
		}
		s.watched.Store(s.measure(metaTable.State))
		s.core.Announce(locationForReaders(metaTable.State))
		var again <-chan time.Time
		if len(metaTable.State.Archives) > 0 {
			again = time.After(watchEvery)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-again:
		}
	}
}

// locationForReaders returns that of the archive which has been registered longest.
func locationForReaders(state metadata.State) string {
	var first metadata.Archive
	for _, name := range state.Archives.Names() {
		if a := state.Archives[name]; first.Since == 0 || a.Since < first.Since {
			first = a
		}
	}
	return first.Location
}

func (s *Service) measure(state metadata.State) *watched {
	w, last := new(watched), s.core.Log.Last()
	for _, name := range state.Archives.Names() {
		a := state.Archives[name]
		lag := s.ageOf(max(a.NextIndex, s.core.Log.Oldest().FirstIndex))
		shown := &v1.Archive{
			Name: name, Id: a.ID, Location: a.Location, NextIndex: a.NextIndex, LagSeconds: lag.Seconds(), Problem: a.Problem,
			ReadsFormat: uint32(a.ReadsFormat), TrimBeforeIndex: state.WaitingTrim(last),
			HasToken: state.FormatInForce() >= stream.Format7, Token: a.Token, Doubt: state.ArchiveInDoubt(last).Text,
		}
		if a.Time != 0 {
			shown.Time = timestamppb.New(a.Time.UTC())
		}
		if q := state.QuestionFor(a, last); q != (metadata.Question{}) {
			shown.Question = &v1.ArchiveQuestion{LastIndex: q.LastIndex, AskedInBlock: q.AskedIn, ExpiringBeforeIndex: q.Expiring}
		}
		w.archives = append(w.archives, shown)
		if shown.GetDoubt() != "" {
			w.warnings = append(w.warnings, shown.GetDoubt())
		}
		if lag > behindAfter {
			w.warnings = append(w.warnings, fmt.Sprintf("the archive %s is over a minute behind, and the cores keep "+
				"all that it lacks until their disks are full; check 'tidewater archive --follow' and %s, "+
				"or run 'tidewater archives release %[1]s'", name, a.Location))
		}
		if len(state.Archives) > 1 && shown.GetQuestion().GetExpiringBeforeIndex() > 0 && a.Look.Time.Add(behindAfter) < last.Time {
			w.notes = append(w.notes, fmt.Sprintf("a deletion waits for word of the archive %s, together with the others; "+
				"run all writers but one with --follow, or run one where it can read every archive", name))
		}
		if a.Problem != "" {
			w.warnings = append(w.warnings, fmt.Sprintf("the writer of the archive %s says: %s", name, a.Problem))
		}
	}
	if several := metadata.CheckOnlyOne(state.Archives.Names()); several.Refusal != "" {
		w.notes = append(w.notes, "before 'tidewater finalize': "+several.Text)
	}
	return w
}

// ageOf returns how much older a command is than the last block, or 0 if it cannot be read.
func (s *Service) ageOf(index uint64) time.Duration {
	number, err := s.core.Log.FindBlock(index)
	if err != nil {
		return 0
	}
	block, err := s.core.Log.ReadBlock(number)
	if err != nil {
		return 0
	}
	return time.Duration(s.core.Log.Last().Time-block.Time) * time.Microsecond
}

func (s *Service) describe(status *v1.NodeStatus) {
	w := s.watched.Load()
	status.Agreement.Archives, status.Warnings = w.archives, append(status.Warnings, w.warnings...)
	status.Agreement.WritersReadFormat = s.writers.oldest()
	status.Agreement.RetentionNotes = slices.Concat(status.Agreement.RetentionNotes, w.notes)
}
