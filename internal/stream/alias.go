package stream

// A rollback passes for a blackout, and may have undone later commands of the last one's epoch. So until the next
// command, a read index gives another number, which no undone state has. Readers store that number, and no later
// branch or earlier backup recalls a branch without commands. So it is an alias: one that is worked out from the epoch.

// aliases is how many an epoch has, one for each index in turn. It is a prime, so that no round count of undone commands leads to the same.
const aliases = 509

// firstAlias lies 64 to 580 ms after an epoch, which DrawAbove does not reach. The epoch's random bits choose
// the place, so another epoch has its number or its aliases there no more often than two draws agree.
func firstAlias(of uint64) uint64 {
	const millisecond = 1 << EpochRandomBits
	return of + 64*millisecond + of%millisecond*aliases
}

// IsAlias reports whether a reader's number stands for an epoch. It does so at every index.
func IsAlias(number, of uint64) bool {
	first := firstAlias(of)
	return of != 0 && first <= number && number < first+aliases
}

// SameEpoch reports whether two readers' numbers are equal, or one stands for the other.
func SameEpoch(a, b uint64) bool { return a == b || IsAlias(a, b) || IsAlias(b, a) }

// SoleEpoch returns the epoch that a read index gives after this block. From format 6 on, that differs from the last
// command's while a later branch has only empty blocks. It must be below that branch's number, so it is no alias if the clocks leave no room.
func (h Header) SoleEpoch(ofLastCommand uint64) uint64 {
	if h.Format < Format6 || h.Branch.Number <= ofLastCommand {
		return ofLastCommand
	}
	if alias := firstAlias(ofLastCommand) + h.NextIndex()%aliases; alias < h.Branch.Number {
		return alias
	}
	return max(h.Branch.Threshold(h.NextIndex()), ofLastCommand+1)
}

// StoredEpoch returns the epoch for a caller to store after this block: that of a read index, if it is as good as EpochNumber.
func (s *Signed) StoredEpoch() uint64 {
	own := s.EpochNumber()
	if sole := s.SoleEpoch(own); IsAlias(sole, own) {
		return sole
	}
	return own
}

// Threshold returns a number for the place at which a branch begins, or 0 if none begins at the index. It is just
// below the branch's own, which a reader may have from a history in which that began earlier.
func (b Branch) Threshold(index uint64) uint64 {
	if number := b.Before(index + 1); number > b.Before(index) {
		return number - 1
	}
	return 0
}
