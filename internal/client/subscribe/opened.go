package subscribe

import "context"

type openedKey struct{}

// OnOpened returns a context under which the public package hands each new subscription to a function.
func OnOpened(ctx context.Context, opened func(*Subscription)) context.Context {
	return context.WithValue(ctx, openedKey{}, opened)
}

// Opened calls the function of OnOpened, if any.
func (s *Subscription) Opened(ctx context.Context) {
	if opened, ok := ctx.Value(openedKey{}).(func(*Subscription)); ok {
		opened(s)
	}
}
