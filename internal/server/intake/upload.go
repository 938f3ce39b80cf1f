package intake

import (
	"io"
	"net/http"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// uploadPatience is the silence that ends a call in the middle of a message. The memory
// that it has claimed would otherwise be kept from its holder's other calls for ever.
const uploadPatience = 15 * stream.DeliveryDeadline

// upload is a request's body, in which a read fails once it has waited too long.
type upload struct {
	io.ReadCloser
	patience time.Duration
	timer    *time.Timer

	mu sync.Mutex
	// call is nil once the handler has returned, which a Pipeline's last read outlasts.
	call *http.ResponseController
}

func newUpload(w http.ResponseWriter, body io.ReadCloser, patience time.Duration) *upload {
	u := &upload{ReadCloser: body, patience: patience, call: http.NewResponseController(w)}
	u.timer = time.AfterFunc(patience, u.giveUp)
	u.timer.Stop()
	return u
}

func (u *upload) Read(p []byte) (int, error) {
	u.timer.Reset(u.patience)
	defer u.timer.Stop()
	return u.ReadCloser.Read(p)
}

func (u *upload) giveUp() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.call != nil {
		_ = u.call.SetReadDeadline(time.Now()) // it fails only for a call that has ended
	}
}

// end must be called before the handler returns.
func (u *upload) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.call = nil
}
