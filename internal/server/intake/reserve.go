package intake

// Holders that have used up the memory must not shut out one that has none, and yet there may be thousands of such.
// So a holder's first message may borrow from a reserve, and waits in line if that is lent out too.

const (
	// reserveParts is the limit on claims over the size of one reserve.
	reserveParts = 8
	// smallBytes covers a Go client's request of small commands. Those have a reserve of their own, since
	// large messages on thin lines keep theirs for minutes.
	smallBytes = 256 << 10
)

// reserve is memory past the limit.
type reserve struct {
	lent int
	// line has the holders that wait, oldest first, and some that no longer do. inLine has the same.
	line   []*holder
	inLine map[*holder]bool
}

// loan is a holder's debt to a reserve. Whatever the holder gives back pays that first.
type loan struct {
	from  *reserve
	bytes int
}

func (r *reserve) lend(bytes int) loan {
	r.lent += bytes
	return loan{r, bytes}
}

func (l *loan) repay(bytes int) {
	if paid := min(bytes, l.bytes); paid > 0 {
		l.bytes, l.from.lent = l.bytes-paid, l.from.lent-paid
	}
}

func (r *reserve) join(h *holder) {
	if r.inLine == nil {
		r.inLine = map[*holder]bool{}
	}
	if !r.inLine[h] {
		r.inLine[h], r.line = true, append(r.line, h)
	}
}

func (m *memory) reserveFor(bytes int) *reserve {
	if bytes <= smallBytes {
		return &m.reserves[0]
	}
	return &m.reserves[1]
}

// fitsFirst reports whether there is room for the message of a holder that has no other.
func (m *memory) fitsFirst(bytes int) bool {
	lent := m.reserveFor(bytes).lent
	return m.withinLimit(bytes) || lent == 0 || lent+bytes <= m.limit/reserveParts
}

// serveLines grants the first messages that fit, in the order in which their holders began to wait.
func (m *memory) serveLines() {
	for i := range m.reserves {
		for r := &m.reserves[i]; len(r.line) > 0; r.line[0], r.line = nil, r.line[1:] {
			h := r.line[0]
			if len(h.claims) > 0 && h.claimed == 0 && m.reserveFor(h.claims[0].bytes) == r {
				if !m.fitsFirst(h.claims[0].bytes) {
					break
				}
				m.grantNext(h)
			}
			delete(r.inLine, h)
		}
	}
}
