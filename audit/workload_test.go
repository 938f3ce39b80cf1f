package main

import (
	"context"
	"net/http"
	"testing"

	"tidewater.example/tidewater/audit/history"
)

func TestTheRecordOfARunThatIsGivenUpSaysSo(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		api := &jsonAPI{client: new(http.Client)}
		w := &workload{api: api, streams: api} // It has no nodes.
		w.ctx, w.cancel = context.WithCancel(t.Context())
		w.offering, w.stopLoad = context.WithCancel(w.ctx)
		if givenUp {
			w.giveUp("a recovery")
		}
		w.finish(func() {})
		if _, said := history.Check(&w.record, false).Broken[history.Finishes]; said != givenUp {
			t.Errorf("given up: %v, and cut short: %v", givenUp, said)
		}
	}
}
