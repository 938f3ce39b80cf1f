package lab

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/shirou/gopsutil/v4/cpu"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/hosts"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// progressLines is about how many lines of progress a run prints.
const progressLines = 15

// monitor records what the machine does in each second, and shows progress.
func (r *run) monitor(ctx context.Context) {
	every := max(int((r.Scenario.Warmup+r.Scenario.Duration).Seconds())/progressLines, 1)
	var answered uint64
	var meter cpuMeter
	meter.read()
	traffic := trafficMeter{table: r.network.table, regions: len(r.Scenario.Regions)}
	traffic.read()
	waitedAtZero := cpuWait()
	for second := 1 - int(math.Ceil(r.Scenario.Warmup.Seconds())); wake.After(ctx, time.Until(r.zero.Add(time.Duration(second)*time.Second))) == nil; second++ {
		busy, stolen := meter.read()
		before := answered
		past := traffic.read()
		past.From, past.CPU, past.Stolen = time.Duration(second-1)*time.Second, busy, stolen
		r.note(func(h *check.Host) { h.Seconds = append(h.Seconds, past) })
		if second <= 0 {
			waitedAtZero = cpuWait()
		}
		if elapsed := time.Duration(second) * time.Second; elapsed > 0 && elapsed <= r.Scenario.Duration {
			share := float64(cpuWait()-waitedAtZero) / float64(elapsed)
			r.note(func(h *check.Host) { h.CPUWait = share })
		}
		if answered = r.clients.Answered.Load(); second%every == 0 && !r.fleet.done.Load() && !r.echo(second) {
			p := r.progress()
			r.tell("%6d answers/s, %6d unanswered, at index %d, slowest node %d behind, machine %.0f%% busy",
				answered-before, r.clients.Offered.Load()-answered, p.End, p.End-min(p.Reached, p.End), 100*busy)
		}
	}
}

// witness records when the machine is out of touch.
func (r *run) witness(ctx context.Context) {
	new(hosts.Witness).Watch(ctx, hosts.Peers(r.Hosts, r.Place), r.fleet.id, func(now time.Time, stall time.Duration) {
		r.note(func(h *check.Host) { h.NoteStall(now.Sub(r.zero), stall) })
	})
}

// echo shows the last command that one of the receivers took, if it is text.
func (r *run) echo(turn int) bool {
	r.network.mu.Lock()
	running := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool {
		report := n.report.Load()
		return report == nil || report.Echo == "" || !r.network.world.Running(n.spec.Member.ID)
	})
	r.network.mu.Unlock()
	if len(running) == 0 {
		return false
	}
	const stride = 7 // to get around the regions
	n := running[uint(turn*stride)%uint(len(running))]
	if report := n.report.Load(); report != nil {
		r.tell("  %-11s in %-7s got %s", n.spec.Member.Name, r.Scenario.Regions[n.spec.Member.Region].Name, report.Echo)
	}
	return true
}

// trafficMeter measures what the machine sends, and how late it reads.
type trafficMeter struct {
	table   *shape.Table
	regions int
	abroad  shape.Abroad
	links   []uint64
}

// read returns the traffic since the last call.
func (m *trafficMeter) read() check.Second {
	last := *m
	m.abroad, m.links = m.table.Abroad(), make([]uint64, m.regions*m.regions)
	s := check.Second{
		SentBytes: m.abroad.Sent - last.abroad.Sent,
		Overdue:   (m.abroad.Overdue - last.abroad.Overdue) / time.Duration(max(m.abroad.Chunks-last.abroad.Chunks, 1)),
	}
	for i := range m.links {
		if m.links[i] = m.table.LinkTraffic(i/m.regions, i%m.regions).Sent; last.links != nil {
			s.LinkBytes = append(s.LinkBytes, m.links[i]-last.links[i])
		}
	}
	return s
}

// cpuMeter measures how busy the processors are that the lab may use.
type cpuMeter struct{ busy, stolen, idle float64 }

// read returns the busy share since the last call, and the stolen part of that, or 0 if the system does not tell.
func (m *cpuMeter) read() (busy, stolen float64) {
	times, err := cpu.Times(true)
	if err != nil {
		return 0, 0
	}
	last, allowed := *m, allowedProcessors()
	*m = cpuMeter{}
	for _, t := range times {
		if allowed(t.CPU) {
			m.busy += t.User + t.Nice + t.System + t.Irq + t.Softirq + t.Steal
			m.stolen += t.Steal
			m.idle += t.Idle + t.Iowait
		}
	}
	all := max(m.busy-last.busy+m.idle-last.idle, 1e-9)
	return (m.busy - last.busy) / all, (m.stolen - last.stolen) / all
}

// cpuWait returns how long work has waited for a processor since the machine
// started, or 0 if the system does not tell. It shows a saturation that the busy
// share can hide: a scheduler may leave processors idle while work queues.
func cpuWait() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	pressure, err := proc.PSIStatsForResource("cpu")
	if err != nil || pressure.Some == nil {
		return 0
	}
	return time.Duration(pressure.Some.Total) * time.Microsecond
}
