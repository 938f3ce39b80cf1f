package store

import "tidewater.example/tidewater/internal/record"

// Rivals returns the cores of a later history that has ousted this log.
func (l *Log) Rivals() record.Rivals { return l.currentMeta().rivals }

// SetRivals durably replaces them.
func (l *Log) SetRivals(rivals record.Rivals) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	m := l.currentMeta()
	m.rivals = rivals
	return l.explain(l.setMeta(m))
}
