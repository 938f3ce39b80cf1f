package relay_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestEveryReaderInGoIsToldOfGroups(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.Key, f.GroupSize, f.KeyOf = "any", 3, func(index uint64) string { return fmt.Sprint("route/", index%3) }
		f.commit(1, 7)
		r := f.receiver()
		for _, s := range []tidewater.Reader{r.Reader, f.subscriber(r.Addr()).Reader} {
			for key, want := range map[string]string{"": "1:3 2:3 3:3 4:6 5:6 6:6 7:0 ", "route/1": "1:3 4:6 7:0 "} {
				for batch, err := range s.Keys(key).SubscribeBatches(f.ctx, tidewater.From(1)) {
					got := ""
					for _, c := range batch {
						got += fmt.Sprintf("%d:%d ", c.Index, c.GroupEnd)
					}
					if got != want {
						t.Errorf("the keys %q give %q and %v", key, got, err)
					}
					break
				}
			}
		}
	})
}

func TestAPartOfAGroupDoesNotCountAsApplied(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.Key, f.GroupSize = "any", 3
		f.commit(1, 6)
		r := f.receiver()
		f.app(r.Named("routes"), tidewater.From(1)).readTo(6, 1) // It is done with 5.
		time.Sleep(time.Second)
		if p := r.Status().GetProgress(); len(p) != 1 || p[0].GetNextIndex() != 4 {
			t.Errorf("its progress is %v", p)
		}
	})
}
