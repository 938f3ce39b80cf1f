package tidewater

import (
	"context"
	"slices"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// MaxKeyBytes is the size of the longest key.
const MaxKeyBytes = stream.MaxKeyBytes

// Causes, which [ErrRefused] comes with.
var (
	// ErrBadKey refuses a key that is longer than [MaxKeyBytes], or is not UTF-8.
	ErrBadKey = stream.ErrBadKey
	// ErrKeyNotAllowed refuses a command outside the prefixes that the credentials were issued for. The Client
	// goes on, unless a renewal has taken the key of an unanswered command away: then it ends with this cause.
	ErrKeyNotAllowed = identity.ErrKeyNotAllowed
)

// SubmitKeyed is [Client.Submit] for a command with a key, by which readers can choose it. The empty key is none.
// Keys that start with "tidewater/" have a meaning to Tidewater's own packages.
func (c *Client) SubmitKeyed(ctx context.Context, key string, data []byte) (index uint64, err error) {
	result := c.inner.SubmitKeyed(ctx, key, data)
	return result.Index, result.Err
}

// SendKeyed is [Client.Send] for a command with a key.
func (c *Client) SendKeyed(ctx context.Context, key string, data []byte, done func(Result)) error {
	return c.inner.SendKeyed(ctx, key, data, done)
}

// Keys has subscriptions yield only the commands whose key starts with one of up to 256 prefixes.
// With none they yield all. The cores sign which keys each block has, so no node can leave one out.
//
// [Reader.SubscribeUpdates] also yields the position and the time as they move across other commands.
// Store that position now and then, or a restart has to pass those again.
func (r Reader) Keys(prefixes ...string) Reader {
	r.keys = slices.Clone(prefixes)
	return r
}

// Prefixes returns those that [Reader.Keys] was given.
func (r Reader) Prefixes() []string { return slices.Clone(r.keys) }
