package current

// When a depot's public address changes, or its firewall restarts, all its connections die without a word. From
// here that looks like cores that are slow. A new connection tells the two apart, long before the old ones time out.

import (
	"context"
	"net/http"
	"time"
)

// connections are those of one HTTP client.
type connections struct {
	*http.Client
	end context.CancelFunc
}

// mayRedial allows one in each roundLimit, so that a fleet adds few handshakes to the work of cores that are slow.
func (c *Client) mayRedial() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Redial == nil || time.Since(c.redialedAt) < roundLimit {
		return false
	}
	c.redialedAt = time.Now()
	return true
}

// askAnew asks a node on a new connection. If that answers first, later calls leave the old ones alone.
func (c *Client) askAnew(ctx context.Context, node string, challenge []byte) answer {
	life, end := context.WithCancel(c.Life)
	fresh := &connections{c.Redial(life), end}
	a := c.ask(ctx, fresh.Client, node, challenge)
	if a.err != nil {
		end()
		return a
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.renewed != nil {
		time.AfterFunc(roundLimit, c.renewed.end) // once its calls have ended
	}
	c.renewed = fresh
	return a
}
