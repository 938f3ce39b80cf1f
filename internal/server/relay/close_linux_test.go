package relay_test

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/server/relay/relaytest"
)

// It runs alone, since another test's receiver could map the same addresses.
func TestAClosedReceiverGivesBackItsMemory(t *testing.T) {
	f := &fleet{Cores: relaytest.Start(t, 1), t: t, ctx: t.Context(), size: 20 << 10, epoch: 1}
	r := f.receiver()
	f.commit(20, 1)
	var lent uintptr
	mapped := func() bool {
		self, err := procfs.NewProc(os.Getpid())
		if err != nil {
			t.Fatal(err)
		}
		maps, err := self.ProcMaps()
		if err != nil {
			t.Fatal(err)
		}
		return slices.ContainsFunc(maps, func(m *procfs.ProcMap) bool { return m.StartAddr <= lent && lent < m.EndAddr })
	}
	for batch, err := range r.SubscribeBatches(f.ctx, tidewater.From(1)) {
		if err != nil {
			t.Fatal(err)
		}
		lent = uintptr(unsafe.Pointer(unsafe.SliceData(batch[0].Data)))
		if _ = r.Close(); !mapped() {
			t.Fatal("a command's memory went while the application was using it")
		}
		break
	}
	if mapped() {
		t.Error("the memory of its blocks is still mapped")
	}
}
