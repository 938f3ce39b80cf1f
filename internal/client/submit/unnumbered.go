package submit

import (
	"context"
	"errors"
)

// ErrUnnumbered refuses a command that would take one of a session's numbers without the application's knowing.
// After a crash, the application would skip one of its own in its place.
var ErrUnnumbered = errors.New("requests for leases would take the numbers of a session's own commands: give the replica a Client without a session")

type unnumberedKey struct{}

// Unnumbered marks the commands that are submitted with a context as a library's, which the application does not count.
// A session refuses them, and goes on.
func Unnumbered(ctx context.Context) context.Context {
	return context.WithValue(ctx, unnumberedKey{}, true)
}

func (c *Client) checkNumbered(ctx context.Context) error {
	if c.session != nil && ctx.Value(unnumberedKey{}) != nil {
		return refusal(ErrUnnumbered)
	}
	return nil
}
