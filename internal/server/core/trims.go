package core

import (
	"context"
	"errors"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/server/retention"
)

// trimOnRequest serves an operator's call.
func (c *Core) trimOnRequest(ctx context.Context, r *v1.TrimRequest) (oldestIndex uint64, _ error) {
	if !r.GetConfirmed() {
		if err := c.checkStrandsNobody(ctx, r); err != nil {
			return 0, err
		}
	}
	return c.keeper.Trim(ctx, r.GetBeforeIndex(), r.GetPastSnapshot())
}

// checkStrandsNobody refuses a trim about which the command line would ask.
func (c *Core) checkStrandsNobody(ctx context.Context, r *v1.TrimRequest) error {
	report := c.surveyCores(ctx, true, c.node.Address())
	if report.Voting == 0 {
		return errors.New("nothing was trimmed: no core that votes has said who still needs these commands; try again")
	}
	warning := report.TrimWarning(r.GetBeforeIndex(), r.GetPastSnapshot())
	if warning == "" {
		return nil
	}
	const advice = "; nothing was trimmed; if that is what you want, set confirmed, or run 'tidewater trim --yes'"
	return metadata.Verdict{Refusal: metadata.Needed, Text: strings.NewReplacer(":\n  ", ": ", "\n  ", "; ", "\n", "; ").Replace(warning) + advice}.Err()
}

// subscriptionsHold returns what a retention must leave to the named subscriptions.
func (c *Core) subscriptionsHold(ctx context.Context, state metadata.State) retention.Hold {
	expected := fleet.Subscriptions(state.Roster, c.restores())
	floor, names := c.surveyCores(ctx, true, c.node.Address()).FirstNeeded(expected, max(state.TrimPoint(), 1))
	return retention.Hold{Floor: floor, Names: names}
}
