package leaseapi

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestACrowdOfArrivalsHoldsUpNoWaiterAndNoHolder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := serve(t)
		s.holdFor8s(t)
		hour, newcomer := durationpb.New(time.Hour), make(chan error, 1)
		s.tasks.Go(func() {
			time.Sleep(time.Second) // Bob has his place.
			for range maxArrivals {
				select {
				case s.door <- struct{}{}:
				default:
					t.Error("a call that has had its first verdict still counts as an arrival")
				}
			}
			request := &v1.AcquireRequest{Name: "gate", Holder: "carl", Ttl: hour}
			_, err := s.client(t.Context(), "carl").Acquire(t.Context(), connect.NewRequest(request))
			newcomer <- err
		})
		bob, err := s.acquire(t.Context(), "bob", "")
		if err != nil {
			t.Fatal(err)
		}
		renewal := &v1.RenewRequest{Name: "dock", Token: bob.Msg.GetLease().GetToken(), Ttl: hour}
		if _, err := s.client(t.Context(), "bob").Renew(t.Context(), connect.NewRequest(renewal)); err != nil || len(newcomer) > 0 {
			t.Fatalf("bob's renewal ends with %v, and %d newcomers have passed the crowd", err, len(newcomer))
		}
		<-s.door
		if err := <-newcomer; err != nil || len(s.door) != maxArrivals-1 {
			t.Errorf("the newcomer gets %v, and leaves %d arrivals", err, len(s.door))
		}
	})
}
