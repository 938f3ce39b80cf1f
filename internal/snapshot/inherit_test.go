package snapshot

import (
	"context"
	"testing"

	"tidewater.example/tidewater/internal/facts"
)

func TestARefillKeepsNoPeerWaitingForItsTrims(t *testing.T) {
	for _, refilling := range []bool{false, true} {
		ctx, giveUp := context.WithCancel(t.Context())
		k := &Keeper{Config: Config{
			Refilling: refilling,
			Decide:    func(context.Context, facts.Motion) error { giveUp(); return errUndecided }, // as until it has caught up
			Stored:    func(context.Context) (facts.Docket, <-chan struct{}, error) { return facts.Docket{}, nil, errUndecided },
		}}
		if k.inheritTrims(ctx, 100); k.inherited.Load() != refilling {
			t.Errorf("refilling is %v, and inherited is not", refilling)
		}
		giveUp()
	}
}
