package hosts

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

func TestMembersGoToTheHostsThatTakeThem(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration: 1s
regions: {east: {cores: 2, receivers: 2}, west: {cores: 1, receivers: 3}}
load: {clients: 2, sizes: [{bytes: 1}], rate: [{per_s: 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	place := func(entries ...string) ([]int, error) {
		all, err := Parse(s, entries)
		if err != nil {
			return nil, err
		}
		return Place(s, all)
	}
	got, err := place("a+core+client", "b+east+receiver", "c:900+west+receiver", "c:1900+west+receiver")
	if want := []int{0, 0, 0, 1, 1, 2, 3, 2, 0, 0}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
	for entry, want := range map[string]string{"a+east": "no host takes a core in west", "a+north": "neither", "a:x": "not a port", "+core": "no name"} {
		if _, err := place(entry); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", entry, err, want)
		}
	}
}

func TestThoseWhoShareALineShareAHost(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration: 1s
regions: {east: {cores: 1, receivers: 7}}
shared_lines: [{who: {role: receiver}, nodes: 3}]
load: {clients: 1, sizes: [{bytes: 1}], rate: [{per_s: 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	all, _ := Parse(s, []string{"a", "b"})
	if got, err := Place(s, all); err != nil || !slices.Equal(got, []int{0, 0, 0, 0, 1, 1, 1, 0, 0}) {
		t.Errorf("got %v, %v", got, err)
	}
	s.SharedLines[0].Who.Role = scenario.AnyRole
	all, _ = Parse(s, []string{"a+core+client", "b+receiver"})
	if _, err := Place(s, all); err == nil || !strings.Contains(err.Error(), "share its line") {
		t.Errorf("a core that shares a line with receivers: %v", err)
	}
}

func TestTheFleetFinishesOnlyWhenEveryMachineHas(t *testing.T) {
	ahead := Progress{Answered: true, End: 9, Reached: 9}
	for other, want := range map[*Progress]bool{
		{Answered: true, End: 8, Reached: 8}: false,
		{End: 9, Reached: 9}:                 false,
		{Answered: true, End: 5, Reached: 9}: true,
		{Done: true}:                         true,
	} {
		if got := Finished([]Progress{ahead, *other}); got != want {
			t.Errorf("with %+v: got %v", *other, got)
		}
	}
}

func TestABeaconShowsItsClockAndProgressToItsOwnRun(t *testing.T) {
	b, err := Listen(Host{}, "run")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = b.Close() }()
	h := Host{Name: "127.0.0.1", Port: b.conn.LocalAddr().(*net.UDPAddr).Port}
	b.Show(Progress{End: 7})
	if p, _, err := Ask(t.Context(), h, "run"); err != nil || p.End != 7 {
		t.Errorf("got %+v, %v", p, err)
	}
	if clock, err := MeasureClock(t.Context(), h, "run"); err != nil || clock.Offset.Abs() > clock.Error+time.Millisecond {
		t.Errorf("one clock differs from itself by more than the error: %+v, %v", clock, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := MeasureClock(ctx, h, "run 2"); err == nil {
		t.Error("the beacon answered another run")
	}
}

func TestAClockIsFollowedThroughDriftQueuesAndSteps(t *testing.T) {
	const way = time.Millisecond
	var clock Clock
	for step := range 20_000 {
		elapsed := time.Duration(step) * 100 * time.Millisecond
		truth, queued := elapsed/30_000+time.Duration(step/15_000)*time.Second, time.Duration(step%10)*20*way
		reading := Clock{Offset: truth + queued/2, Error: way + queued/2, At: time.Unix(0, 0).Add(elapsed)}
		if clock = clock.Refine(reading); (clock.Offset-truth).Abs() > min(clock.Error, way/5) || clock.Error > 2*way {
			t.Fatalf("after %v the offset is %v, and was taken for %+v", elapsed, truth, clock)
		}
	}
}
