package lease_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// suspended is a replica whose machine sleeps while its first request is under way. Its timers count none of that.
type suspended struct {
	*simulated
	slept     time.Duration
	meanwhile func()
}

func (s *suspended) SubmitKeyed(_ context.Context, _ string, data []byte) (replica.Result[error], error) {
	if s.meanwhile != nil {
		s.meanwhile()
		s.meanwhile = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now().Add(s.slept)
	command := tidewater.Command{Index: s.progress.Next.Index, Time: now, LeaseTime: now, Data: data, Format: s.format}
	s.progress = replica.Progress{Next: command.Next(), Time: now, LeaseTime: now}
	return replica.Result[error]{Index: command.Index, Time: now, LeaseTime: now, Verdict: s.table.Apply(command)}, nil
}

func TestAClaimThatIsHeldUpByASuspendedMachineTakesNothing(t *testing.T) {
	for _, slept := range []time.Duration{0, time.Hour} {
		simulateIn(t, 7, func(t *testing.T, s *simulated, _ *lease.Client) {
			s.progress.Time = time.Now()
			horizon := time.Now().Add(time.Second).UnixMilli() // The attempt is withdrawn elsewhere, and then forgotten.
			r := &suspended{simulated: s, slept: slept, meanwhile: func() {
				time.Sleep(2 * time.Second)
				forgotten := fmt.Appendf(nil, `{"format7":true,"leases":[],"ended":{"undated":{"horizon":%d}}}`, horizon)
				if err := s.table.UnmarshalJSON(forgotten); err != nil {
					t.Error(err)
				}
			}}
			grant, err := lease.NewClient(r, &s.table).Claim(t.Context(), lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "5c1e"})
			if !errors.Is(err, lease.ErrEnded) {
				t.Errorf("after a sleep of %v it has got the token %v, and the error %v", slept, grant.Token, err)
			}
		})
	}
}
