package flow

import "time"

const (
	// ledgerMemory outlasts any queue that is worth timing.
	ledgerMemory = 2 * time.Second
	// What is handed over within ledgerStep makes one entry.
	ledgerStep = 500 * time.Microsecond
)

// Ledger lists what was lately handed to a line. A copy stays as it is, so one that is
// kept with a message says what may have been ahead of it. The zero value is empty.
type Ledger struct {
	entries []ledgerEntry
	// bytes counts all so far, of which the last came at the time at.
	bytes int64
	at    time.Duration
}

type ledgerEntry struct {
	at          time.Duration
	bytesBefore int64
}

// Add records a message.
func (l *Ledger) Add(now time.Duration, bytes int) {
	if l.Empty() || now-l.entries[len(l.entries)-1].at > ledgerStep {
		l.entries = append(l.entries, ledgerEntry{now, l.bytes})
	}
	for now-l.entries[0].at > ledgerMemory {
		l.entries = l.entries[1:]
	}
	l.bytes, l.at = l.bytes+int64(bytes), now
}

// Empty reports that nothing was recorded.
func (l *Ledger) Empty() bool { return len(l.entries) == 0 }

// Bytes returns all that was ever recorded.
func (l *Ledger) Bytes() int64 { return l.bytes }

// Rate returns the bytes a second of the line on which the latest message takes so long. Nobody knows when
// that line was last idle. But it has carried all since any moment, and the true one gives the highest rate.
func (l *Ledger) Rate(took time.Duration) (rate float64) {
	for _, e := range l.entries {
		rate = max(rate, float64(l.bytes-e.bytesBefore)/(l.at+took-e.at).Seconds())
	}
	return rate
}
