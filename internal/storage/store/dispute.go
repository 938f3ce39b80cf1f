package store

import "tidewater.example/tidewater/internal/storage/vfs"

// disputeName has, in PEM, the word of a history that the core disputes, or the appeal that has settled that.
const disputeName = "dispute.pem"

// KeepDispute makes such a word durable.
func (l *Log) KeepDispute(word []byte) error { return l.endIfFaulty(l.writeFile(disputeName, word)) }

// Dispute returns the last that was kept, if any.
func (l *Log) Dispute() ([]byte, error) {
	word, err := vfs.ReadFile(l.fs, l.path(disputeName))
	return word, l.explain(ignoreMissing(err))
}
