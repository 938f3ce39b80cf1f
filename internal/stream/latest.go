//go:build !trialformat

package stream

// Latest is the last format that this program reads.
const Latest = Format7

// NumberOf returns the number under which f writes a kind of entry, of gossip frame or of item on disk.
// Only trial.go has others than the kinds' own.
func (Format) NumberOf(kind uint8) uint8 { return kind }

// KindOf is the reverse of NumberOf, for any format.
func KindOf(number int) int { return number }
