package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/core"
)

func TestStatusWarnsOfWrongClocks(t *testing.T) {
	c := newCluster(t, 3)
	setBack := func(i int) {
		c.must(c.cores[i].Close())
		config := c.config(i)
		config.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
		var err error
		c.cores[i], err = core.Start(c.ctx, config)
		c.must(err)
	}
	awaitWarning := func(i int, text string) {
		c.await(i, "it warns that "+text, func(s *v1.NodeStatus) bool {
			return slices.ContainsFunc(s.GetWarnings(), func(w string) bool { return strings.Contains(w, text) })
		})
	}
	c.submit(c.dial(), 1, 1)
	setBack(0)
	awaitWarning(0, "clock is off by -1h0m")
	setBack(1)
	awaitWarning(2, "it stands still")
}
