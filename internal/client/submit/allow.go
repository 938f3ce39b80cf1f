package submit

// The cores enforce the keys that credentials allow. The client checks them too, so that a command
// outside takes no number, and those behind it go on.

import (
	"errors"

	"tidewater.example/tidewater/internal/network/identity"
)

var errRenewed = errors.New("the connection was made before the credentials were renewed")

// CheckAllowed refuses a key that the credentials file does not allow.
func (c *Client) CheckAllowed(key string) error {
	if c.credentials == nil || c.credentials.Self().Allowed.Check(key) == nil {
		return nil
	}
	_ = c.credentials.Reload() // a bad renewal leaves the old limit
	if err := c.credentials.Self().Allowed.Check(key); err != nil {
		return refusal(err)
	}
	return nil
}

// forbidden takes a core's word that a link's credentials do not allow one of some keys, which the file did when the
// command was queued. So the file was renewed. The caller holds the mutex.
func (c *Client) forbidden(l *link, keys []string) {
	if c.credentials == nil {
		c.fail(identity.ErrKeyNotAllowed)
		return
	}
	for _, key := range keys {
		if err := c.credentials.Self().Allowed.Check(key); err != nil {
			c.fail(err)
			return
		}
	}
	l.drop(errRenewed)
}
