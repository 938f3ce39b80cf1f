// Package loan marks where lent or pooled bytes go back to their owner.
//
// Nothing lent may outlive its loan. Whoever breaks that rule mostly still finds the right bytes, so a build
// for tests overwrites them: that is one with the race detector, or with the tag "spoil".
package loan

// spoiled ends no varint, so nothing decodes from it.
const spoiled = 0xdb

// End says that nobody may read some bytes until they have been written again.
func End(bytes []byte) {
	if !Spoils || len(bytes) == 0 {
		return
	}
	bytes[0] = spoiled
	for done := 1; done < len(bytes); { // The race detector makes a loop over single bytes far too slow.
		done += copy(bytes[done:], bytes[:done])
	}
}
