package sequencer_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// The store's tests of the retention take this size for granted.
func TestTheMostClientsSessionsAndKeysMakeATableOf11MB(t *testing.T) {
	limits := sequencer.DefaultLimits
	s := newCores(t, limits, 1).finalize().applier
	for seq := range uint64(limits.Keys) {
		s.Apply(batch(group(1, seq+1, nil, fmt.Sprint(seq))), nil)
		if seq%uint64(limits.Keys/limits.Anchors) == 0 {
			s.Seal(s.Last().LastSlot + 1)
		}
	}
	const idsOfToday = 1 << 48
	for i := range limits.Sessions {
		owner := sequencer.HolderOf(fmt.Sprint("depot-", i))
		s.Apply(record.Batch{Entries: sequencer.EncodeBatch([]sequencer.Submitted{
			{Opening: &sequencer.Opening{Owner: owner}},
			{Opening: &sequencer.Opening{Owner: owner, Name: fmt.Sprintf("%063d", i)}},
		}, idsOfToday)}, nil)
	}
	s.Seal(s.Last().LastSlot + 1)
	if size := len(tableOf(s)); size < 63*limits.Sessions+9*limits.Keys || size > 11e6 {
		t.Errorf("the table has %d bytes", size)
	}
}
