//go:build trialformat

package stream

// This build stands for the next release, in the tests of package rolling. Its format gives other numbers to
// commands in blocks, to pieces on the wire and to blocks on disk, so a release can read none of those.
// No release will ever open its data.

// Latest is the last format that this program reads.
const Latest = Format7 + 1

const renumbered = 0x40

// NumberOf returns the number under which f writes a kind of entry, of gossip frame or of item on disk.
func (f Format) NumberOf(kind uint8) uint8 {
	if f == Latest {
		return kind | renumbered
	}
	return kind
}

// KindOf is the reverse of NumberOf, for any format.
func KindOf(number int) int { return number &^ renumbered }
