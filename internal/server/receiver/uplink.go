package receiver

// A receiver remembers its uplink's capacity. After a power cut a whole fleet starts
// at once, which is the worst time to measure it.

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

const (
	// uplinkFile has the bytes a second, as a decimal number.
	uplinkFile = "uplink.txt"
	// The file holds the most that the capacity was at so many looks in a row. A bad minute is not remembered.
	uplinkLooks, uplinkLookEvery = 12, 10 * time.Second
)

// loadUplink returns 0 for a file that it cannot use. The uplink is then measured afresh.
func (s *seeds) loadUplink() int {
	capacity, err := strconv.ParseUint(strings.TrimSpace(string(s.read(uplinkFile))), 10, 31)
	if err != nil {
		return 0
	}
	return int(capacity)
}

// keepUplink saves the capacity whenever it has moved by a quarter, until the context ends.
func (s *seeds) keepUplink(ctx context.Context, saved int, capacity func() int) {
	var looks [uplinkLooks]int
	for i := 0; wake.After(ctx, uplinkLookEvery) == nil; i++ {
		looks[i%uplinkLooks] = capacity()
		most := slices.Max(looks[:])
		if 4*max(most, saved) > 5*min(most, saved) {
			saved = most
			s.mu.Lock()
			s.save(uplinkFile, []byte(strconv.Itoa(most)+"\n"))
			s.mu.Unlock()
		}
	}
}
