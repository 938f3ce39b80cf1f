package subscribe

import "context"

type withoutLeases struct{}

// WithoutLeases returns a context for a reader of updates that does not act on lease time, so that this may fall.
func WithoutLeases(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutLeases{}, true)
}

// KeepsLeases reports whether a context is not one of WithoutLeases.
func KeepsLeases(ctx context.Context) bool { return ctx.Value(withoutLeases{}) == nil }
