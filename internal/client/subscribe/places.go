package subscribe

import (
	"sync"

	"tidewater.example/tidewater/internal/network/quota"
)

// Places bounds the readers of a node, as quota.Calls does, so that no holder can shut the others out.
type Places struct{ taken *quota.Calls }

// NewPlaces returns MaxSubscriptions free ones, and their reserve.
func NewPlaces() Places { return Places{quota.NewCalls(MaxSubscriptions)} }

// For returns a source whose cursors each take one of a holder's places, or fail with ErrTooMany.
func (p Places) For(holder string, source Source) Source { return placed{p.taken, holder, source} }

type placed struct {
	taken  *quota.Calls
	holder string
	source Source
}

func (p placed) Open() (Cursor, error) {
	if !p.taken.Enter(p.holder) {
		return nil, ErrTooMany
	}
	leave := sync.OnceFunc(func() { p.taken.Leave(p.holder) })
	cursor, err := p.source.Open()
	if err != nil {
		leave()
		return nil, err
	}
	return placedCursor{cursor, p.source, leave}, nil
}

type placedCursor struct {
	Cursor
	source Source
	leave  func()
}

func (c placedCursor) Close() {
	c.Cursor.Close()
	c.leave()
}
