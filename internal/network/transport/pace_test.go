package transport

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPacerHoldsAllItsUsersToOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pacer
		send := func(rate float64) time.Duration {
			p.SetRate(rate)
			var users sync.WaitGroup
			began := time.Now()
			for range 4 {
				users.Go(func() {
					for range 250 {
						p.Wait(nil, 1000)
					}
				})
			}
			users.Wait()
			return time.Since(began)
		}
		if limited, free := send(1e6), send(0); (limited-time.Second).Abs() > 2*paceSlack || free != 0 || p.SetRate(0) != 2e6 {
			t.Errorf("a second's bytes took %v, and %v with no limit; %d were counted", limited, free, p.SetRate(0))
		}
	})
}

func TestAPacedFrameHoldsUpNoOtherConnectionAndNoClose(t *testing.T) {
	var p Pacer
	p.SetRate(1)
	p.Wait(nil, 1<<20)
	paced, _ := pair(t, TCP{})
	released := make(chan struct{})
	paced.SendPaced(&p, onRelease(func() { close(released) }), []byte("old"))
	from, to := pair(t, TCP{})
	from.Send([]byte("new"))
	_, err := to.Receive(nil)
	check(t, err)
	if paced.Sent() != 0 {
		t.Error("the frame did not wait")
	}
	paced.Close()
	<-released
}
