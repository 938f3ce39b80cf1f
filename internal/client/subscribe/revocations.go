package subscribe

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
)

// AwaitRevocations waits until the nodes have had their first chance to tell which of them is revoked.
func (r *Remote) AwaitRevocations(ctx context.Context) error {
	r.polling.Do(func() {
		r.informed = make(chan struct{})
		go r.pollRevocations()
	})
	select {
	case <-r.informed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// pollRevocations asks all nodes, until Life ends. The one that is being read sends revocations as they
// come, but it would never send its own. If no other answers, its references are asked.
func (r *Remote) pollRevocations() {
	asker, alone := &revocation.Asker{HTTP: r.HTTP, Credentials: r.Credentials}, wake.New()
	go r.consultReferences(asker, alone)
	ask := func() (confirmed bool) {
		urls := r.nodes()
		if confirmed = len(urls) > 1 && asker.AskAll(r.Life, urls); !confirmed {
			alone.Raise()
		}
		return confirmed
	}
	due := time.Tick(revocation.AskEvery)
	if len(r.Cores) > 0 {
		r.references.learn(r.Cores, "")
	}
	if !ask() {
		asker.AskAll(r.Life, URLsOf(r.Cores))
	}
	close(r.informed)
	for {
		select {
		case <-due:
			ask()
		case <-r.Life.Done():
			return
		}
	}
}

// consultReferences runs by itself, so that cores out of reach delay no question to the nodes.
func (r *Remote) consultReferences(asker *revocation.Asker, due wake.Signal) {
	for {
		select {
		case <-due:
			r.references.consult(func(url string) (identity.Peer, bool) { return asker.Ask(r.Life, url) })
		case <-r.Life.Done():
			return
		}
	}
}
