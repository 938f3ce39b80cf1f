package revocation

// A history that counts revokes all earlier ones, and spreads in the same way: it opens every framed
// connection, and goes out on every open one when it is news. So a node hears of it before anything else.

import (
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// TellHistory opens a connection with the highest history that a holder has seen.
func TellHistory(conn *transport.Conn, credentials *identity.Credentials) {
	if notice := identity.HistoryPEM(credentials.History()); notice != nil {
		conn.SendNotice(notice)
	}
}

func (k *Keeper) learnHistory(text []byte) error {
	news, err := k.credentials.AddHistory(text)
	if news {
		k.spreadHistory()
		k.react(&k.historyReactions)
	}
	return err
}

func (k *Keeper) spreadHistory() {
	notice := identity.HistoryPEM(k.credentials.History())
	for _, l := range k.connections.All() {
		if l.Conn != nil && !l.Conn.SendNotice(notice) {
			l.Cut(errNoRoom)
		}
	}
}

// OnHistory has react called whenever the credentials have taken another history.
func (k *Keeper) OnHistory(react func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.historyReactions = append(k.historyReactions, react)
}
