package transport

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // cannot fail with these arguments
	return time.Duration(now.Nano())
}

// Each round sends one parcel to all children both ways, so that a busy machine slows both alike. The reads are not timed.
func BenchmarkAParcelForManyChildren(b *testing.B) {
	const most = 160
	var from, to [most]*Conn
	for i := range most {
		from[i], to[i] = pair(b, nil)
	}
	room := make([]byte, burstBytes)
	for _, children := range []int{20, 40, most} {
		for _, kib := range []int{16, 32, 56, 150} {
			b.Run(fmt.Sprintf("%d/%dKiB", children, kib), func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				bulk := noise(kib << 10)
				send := func(shares bool) time.Duration {
					parcel := new(Parcel).use(bulk)
					parcel.fill()
					began := threadTime()
					if shares {
						parcel.pages = newPages(parcel.encrypted())
					}
					for _, c := range from[:children] {
						check(b, c.write([]frame{{kind: kindParcel, size: len(bulk), parcel: parcel}}))
					}
					parcel.Release()
					took := threadTime() - began
					for _, c := range to[:children] {
						_, err := c.Receive(func(bytes int) []byte { return room[:bytes] })
						check(b, err)
					}
					return took
				}
				var copied, shared time.Duration
				for b.Loop() {
					copied, shared = copied+send(false), shared+send(true)
				}
				b.ReportMetric(copied.Seconds()*1e6/float64(b.N*children), "µs/copied")
				b.ReportMetric(shared.Seconds()*1e6/float64(b.N*children), "µs/shared")
			})
		}
	}
}
