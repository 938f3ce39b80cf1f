package subscribe

import "context"

type openedKey struct{}

// OnOpened returns a context under which the public package hands each new subscription to a function,
// after those of the context that it is given.
func OnOpened(ctx context.Context, opened func(*Subscription)) context.Context {
	return context.WithValue(ctx, openedKey{}, func(s *Subscription) {
		s.Opened(ctx)
		opened(s)
	})
}

// Opened calls the functions of OnOpened, if any.
func (s *Subscription) Opened(ctx context.Context) {
	if opened, ok := ctx.Value(openedKey{}).(func(*Subscription)); ok {
		opened(s)
	}
}
