package gossip

// All feeds of a child share one window and one connection. By turns, a live lane of small pieces would get one
// of them for each 256 KiB of a snapshot. So a child's live stream goes first, and its other tracks get what is left.

import "slices"

// isBulk reports a feed of a run, or of a place that its child has long passed on another track.
func (m *Machine) isBulk(f *feed) bool {
	return f.cursor.block() >= FirstRunNumber || len(f.child.Status.Offers) > 1 && slices.ContainsFunc(f.child.Status.Offers, func(o Offer) bool {
		next := o[f.lane].Next.block()
		return next < FirstRunNumber && m.timeAhead(next, f.cursor.block()) >= maxBehind
	})
}

// isLiveFeed reports one that is near the head, and has credit.
func (m *Machine) isLiveFeed(f *feed) bool {
	return f.sent < f.credit && m.timeAhead(m.head, f.cursor.block()) < maxBehind && f.cursor.block() < f.until && !m.isBulk(f)
}

// precedence reports whether a feed shares its link with a live one, and whether that has a piece waiting.
func (m *Machine) precedence(f *feed) (yields, waits bool) {
	if !m.isBulk(f) {
		return false, false
	}
	for _, other := range f.child.feeds {
		if m.isLiveFeed(other) {
			yields, waits = true, waits || m.cache.next(other.lane, other.cursor) != nil
		}
	}
	return yields, waits
}
