package check

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// BenchmarkRun checks 3 million commands, in 250 blocks a second.
func BenchmarkRun(b *testing.B) {
	const commands, perBlock, gap = 3_000_000, 160, 25 * time.Microsecond
	for _, receivers := range []int{100, 1000} {
		b.Run(fmt.Sprint(receivers, "receivers"), func(b *testing.B) {
			s := must(scenario.Parse(fmt.Appendf(nil, `{name: large, duration: 75s, regions: {east: {cores: 7, receivers: %d}},
load: {clients: 1, sizes: [{bytes: 8, share: 1}], rate: [{at: 0s, per_s: 40000}]}}`, receivers)))
			dir := b.TempDir()
			client, node := must(NewClientLog(dir, scenario.ID(7+receivers))), must(NewNodeLog(dir, 7))
			node.Subscribed(1)
			for index := uint64(1); index <= commands; index++ {
				payload, due := binary.BigEndian.AppendUint64(nil, index), start.Add(time.Duration(index-1)*gap)
				client.Sent(due, payload)
				client.Answered(due.Add(50*ms), Committed, index)
				if node.Deliver(index, payload); index%perBlock == 0 {
					node.Delivered(due.Add(80 * ms))
				}
			}
			must(0, client.Close())
			must(0, node.Close())
			must(0, WriteHost(dir, Host{Start: start}))
			for id := range 7 + receivers {
				if id < 7 {
					must(0, must(NewNodeLog(dir, scenario.ID(id))).Close())
				} else if id > 7 {
					must(0, os.Link(node.out.file.Name(), filepath.Join(dir, fmt.Sprintf("%d.0.node", id))))
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				r := must(Run(s, dir))
				if len(r.Violations) > 0 || r.Detail.OwedPairs != uint64(commands*receivers) {
					b.Fatalf("%d pairs, and %+v", r.Detail.OwedPairs, r.Violations)
				}
				b.ReportMetric(r.Detail.CheckerCPUS, "cpu-s")
			}
		})
	}
}
