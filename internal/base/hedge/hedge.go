// Package hedge tries several ways to one end, without waiting for a silent one to fail.
package hedge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrNoWay means that there was nothing to try.
var ErrNoWay = errors.New("nothing to try")

// Attempt must return soon after its context has ended. What it returns must outlive that context.
type Attempt[T any] func(context.Context) (T, error)

// First returns the result of the first attempt that succeeds, and hands any later one to discard.
//
// It calls next at once, whenever an attempt has failed, and when the wait that next last returned is over.
// next may have no attempt for now. First fails, with every cause, once it has none and none is under way.
func First[T any](ctx context.Context, next func() (Attempt[T], time.Duration), discard func(T)) (T, error) {
	type outcome struct {
		result T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	run := func(attempt Attempt[T]) {
		result, err := attempt(ctx)
		select {
		case outcomes <- outcome{result, err}:
		case <-returned:
			if err == nil {
				discard(result)
			}
		}
	}

	var failure error
	for underWay := 0; ; {
		var again <-chan time.Time
		if ctx.Err() == nil {
			attempt, wait := next()
			if attempt != nil {
				underWay++
				go run(attempt)
			}
			again = time.After(wait)
		}
		if underWay == 0 {
			var none T
			return none, cmp.Or(failure, ctx.Err(), ErrNoWay)
		}
		select {
		case <-again:
		case o := <-outcomes:
			if o.err == nil {
				return o.result, nil
			}
			underWay--
			failure = join(failure, o.err)
		}
	}
}

// join is errors.Join on one line.
func join(earlier, err error) error {
	if earlier == nil {
		return err
	}
	return fmt.Errorf("%w; %w", earlier, err)
}
