package sequencer_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// The store's tests of the retention take this size for granted.
func TestTheMostClientsAndSessionsMakeATableOf8MB(t *testing.T) {
	limits := sequencer.DefaultLimits
	s, err := sequencer.Replay(limits, record.State{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	const idsOfToday = 1 << 48
	for i := range limits.Sessions {
		owner := sequencer.HolderOf(fmt.Sprint("depot-", i))
		s.Apply(record.Batch{Entries: sequencer.EncodeBatch([]sequencer.Submitted{
			{Opening: &sequencer.Opening{Owner: owner}},
			{Opening: &sequencer.Opening{Owner: owner, Name: fmt.Sprintf("%063d", i)}},
		}, idsOfToday)}, nil)
	}
	s.Seal(1)
	if size := len(tableOf(s)); size < 63*limits.Sessions || size > 8e6 {
		t.Errorf("the table has %d bytes", size)
	}
}
