package receiver

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheUplinkIsRememberedButForABadMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &seeds{dataDir: t.TempDir(), write: writeFile}
		var capacity atomic.Int64
		go s.keepUplink(t.Context(), 0, func() int { return int(capacity.Load()) })
		for _, step := range []struct{ capacity, seconds, want int }{
			{1000, 15, 1000},
			{1100, 300, 1000},
			{10, 60, 1000},
			{10, 90, 10},
			{5000, 10, 5000},
		} {
			capacity.Store(int64(step.capacity))
			time.Sleep(time.Duration(step.seconds) * time.Second)
			if got := s.loadUplink(); got != step.want {
				t.Errorf("after %+v, a restart finds %d", step, got)
			}
		}
	})
}

func TestAnUplinkFileThatIsNoNumberIsIgnored(t *testing.T) {
	s := &seeds{dataDir: t.TempDir()}
	for text, want := range map[string]int{"": 0, "fast": 0, "-5": 0, "99999999999999": 0, "\x00\x00": 0, "12\r\n": 12} {
		if err := os.WriteFile(filepath.Join(s.dataDir, uplinkFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := s.loadUplink(); got != want {
			t.Errorf("%q gives %d", text, got)
		}
	}
}
