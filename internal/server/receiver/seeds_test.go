package receiver

import (
	"log/slog"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
)

func TestAHungDiskHoldsUpNoNewsOfTheCores(t *testing.T) {
	hung := make(chan struct{})
	s := seeds{cluster: "test", dataDir: t.TempDir(), log: slog.Default(), write: func(path string, data []byte) error {
		<-hung
		return vfs.WriteFile(path, data)
	}}
	last := []string{"127.0.0.1:3"}
	for _, cores := range [][]string{{"127.0.0.1:1"}, {"127.0.0.1:2"}, last} {
		if !s.learn(cores) || !slices.Equal(s.all(), cores) {
			t.Errorf("told %v, it has %v", cores, s.all())
		}
	}
	close(hung)
	<-s.saved
	restarted := seeds{dataDir: s.dataDir}
	if restarted.load("test"); !slices.Equal(restarted.all(), last) {
		t.Errorf("after a restart it has %v", restarted.all())
	}
}
