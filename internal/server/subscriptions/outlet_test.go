package subscriptions

import (
	"bytes"
	"math/rand/v2"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"

	"tidewater.example/tidewater/internal/network/transport"
)

// stalledReader takes nothing until it is let go.
type stalledReader struct {
	*httptest.ResponseRecorder
	letGo   chan struct{}
	largest int
}

func (r *stalledReader) Write(data []byte) (int, error) {
	<-r.letGo
	r.largest = max(r.largest, len(data))
	return r.ResponseRecorder.Write(data)
}

type noSession struct{}

func (noSession) Gather(*transport.Backlog) {}
func (noSession) EndGathering()             {}

func TestStalledReadersKeepLittleInMemoryAndGetEveryByteInSmallParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		noise := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		all, letGo := &outlets{makers: make(chan struct{}, 1)}, make(chan struct{})
		var calls sync.WaitGroup
		for i := range 50 {
			reader, want := &stalledReader{ResponseRecorder: httptest.NewRecorder(), letGo: letGo}, noise[i*1001:]
			calls.Go(func() {
				o := &outlet{ResponseWriter: reader, all: all, session: noSession{}}
				o.add(want[:5])
				o.add(want[5:])
				if err := o.flush(); err != nil || !bytes.Equal(reader.Body.Bytes(), want) || reader.largest > partBytes {
					t.Errorf("of %d bytes it got %d, or others, in parts of up to %d: %v", len(want), reader.Body.Len(), reader.largest, err)
				}
			})
			synctest.Wait()
			if all.isFull() {
				t.Errorf("%d readers keep %d parts", i+1, all.waiting.Load())
			}
		}
		close(letGo)
		calls.Wait()
		if all.waiting.Load() != 0 || len(all.draining) != 0 {
			t.Errorf("%d parts and %d outlets are left", all.waiting.Load(), len(all.draining))
		}
	})
}
