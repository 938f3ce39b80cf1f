package receiver

import (
	"context"
	"log/slog"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// aloneFor outlasts the restart of a neighbor.
	aloneFor = 5 * stream.DeliveryDeadline
	// maxCauses bounds the lines for one spell. Each seed has a cause of its own, and some name a new port each time.
	maxCauses = 8
)

// logWhileAlone says why a receiver has no neighbor, once for each cause. No core can show that, since none hears of it.
func logWhileAlone(ctx context.Context, log *slog.Logger, status func() *v1.NodeStatus) {
	told, wasAlone := map[string]bool{}, true
	for wake.After(ctx, aloneFor) == nil {
		s := status()
		alone, cause := len(s.GetNeighbors()) == 0, s.GetWaitingFor()
		if !alone {
			clear(told)
		} else if wasAlone && cause != "" && !told[cause] && len(told) < maxCauses {
			told[cause] = true
			log.Warn("reaches no other node", "cause", cause)
		}
		wasAlone = alone
	}
}
