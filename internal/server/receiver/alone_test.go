package receiver_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func TestAReceiverThatReachesNobodyLogsWhyOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		check(t, err)
		config := c.ReceiverConfig("depot")
		config.Seeds, config.Logger = []string{"10.0.0.9:7400"}, slog.New(slog.NewTextHandler(log, nil))
		depot, err := tidewater.StartReceiver(t.Context(), config, coretest.ReceiverOn(c.Network))
		check(t, err)
		time.Sleep(2 * time.Minute)
		check(t, depot.Close())
		check(t, log.Close())
		text, err := os.ReadFile(log.Name())
		check(t, err)
		if strings.Count(string(text), "reaches no other node") != 1 || !strings.Contains(string(text), "refused") {
			t.Errorf("the log is:\n%s", text)
		}
	})
}
