package admin

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node/pages"
	"tidewater.example/tidewater/internal/stream"
)

var crowd = flag.Int("depots", 200, "how many depots report in the test of a large fleet")

const markup = `<img src=x onerror="document.body.remove()">`

func TestViewerOnlyReadsAndOnlyForLocalhost(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := serve(t, cluster.Core(0), func(*v1.NodeStatus) {})
	n.Mount("/commands", http.RedirectHandler("/", http.StatusFound), rpc.Access{Roles: identity.Roles()})
	viewer := Client{Credentials: cluster.Credentials(identity.Operator, "admin")}.Viewer(n.Address())
	for request, want := range map[string]int{
		"GET http://localhost:8080/":                           http.StatusOK,
		"GET http://127.0.0.1/metrics":                         http.StatusOK,
		"GET http://site.example/metrics":                      http.StatusForbidden,
		"POST http://localhost/tidewater.v1.AdminService/Trim": http.StatusNotFound,
		"GET http://localhost/commands":                        http.StatusNotFound,
	} {
		method, url, _ := strings.Cut(request, " ")
		answer := httptest.NewRecorder()
		if viewer.ServeHTTP(answer, httptest.NewRequest(method, url, nil)); answer.Code != want {
			t.Errorf("%s gave %d, want %d", request, answer.Code, want)
		}
	}
}

func TestPageIsLiveAndKeepsNamesAsText(t *testing.T) {
	cluster := identitytest.New(t, 1)
	var calls atomic.Int64
	n := serve(t, cluster.Credentials(identity.Receiver, "depot-7"), func(s *v1.NodeStatus) {
		if s.LastIndex, s.LagSeconds = 1, 0.042; calls.Add(1) > 2 {
			s.LastIndex = 1_234_567
		}
		s.Warnings = []string{markup}
		s.Neighbors = []*v1.Neighbor{{Name: "core-1", LanesIn: []uint32{0, 2}}, {Name: markup, LanesOut: []uint32{1}}}
		s.Readings = []*v1.Reading{{Name: "pull_wait_seconds", Value: 0.02, Basis: "push_trail_seconds", BasisValue: 0.01}}
	})
	n.Decided("asked " + markup)
	page := open(t, Client{Credentials: cluster.Credentials(identity.Monitor, "watcher")}.Viewer(n.Address()))
	page.click("summary")
	page.shows("h1, #state.good, dd", "^depot-7\nready\n42 ms\n1,234,567\n")
	page.shows("table", fmt.Sprintf("core-1\t0 ms\t%d%%", 200/stream.Lanes), fmt.Sprintf("–\t%d%%", 100/stream.Lanes), "push trail\t10 ms")
	page.shows("li, td, text", "(?ms)^core-1$", "(?ms)"+strings.Repeat("^(asked )?"+regexp.QuoteMeta(markup)+"$.*", 4))
	page.until("document.images.length", "^0$")
}

func TestPageOfADepotThatIsMinutesBehindIsNotGreen(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := serve(t, cluster.Credentials(identity.Receiver, "depot-7"), func(s *v1.NodeStatus) {
		behind(610, "application")(s)
		s.Neighbors = []*v1.Neighbor{{Name: "depot-3", LanesIn: []uint32{0, 1}}, {Name: "depot-9", LanesOut: []uint32{1}}}
	})
	page := open(t, Client{Credentials: cluster.Credentials(identity.Monitor, "watcher")}.Viewer(n.Address()))
	page.shows("#state.warn, li, dd, table", "^lagging\n.*Check the application.\n10 min 10 s\n", "dispatch\t.*\tslow or stuck application")
	page.shows(".good", "^$")
	page.fits("node")
}

func TestFleetPageShowsTheWorstFirst(t *testing.T) {
	f := newFleetRig(t, 3)
	var depots []member
	var linked atomic.Value
	linked.Store("")
	for i := range 40 {
		depots = append(depots, f.depot(depotName(i), func(s *v1.NodeStatus) {
			switch fedInTrees(i, 3, s); i {
			case 4, 16, 17:
				behind(float64(10*i), "line")(s)
			case 20: // the worst comes first, and is not the furthest behind
				behind(90, "application")(s)
				s.Progress = slices.Insert(s.Progress, 0, &v1.Progress{Name: "billing", NextIndex: 4_999_995, LagCommands: 6, LagSeconds: 7, Unresponsive: true})
			case 30:
				behind(4000, "application")(s)
				s.Address = linked.Load().(string)
			case 31:
				s.Warnings = []string{markup}
			}
		}))
	}
	linked.Store(depots[30].Address())
	f.depot(depotName(8), healthy)
	f.change(&v1.ChangeRosterRequest{Expect: []string{"depot-new"}})
	f.await("41 expected, 1 silent, 1 duplicate, 1 unattended, 4 lagging, 34 ready; 1 of them have never reported")
	depots[3].stop()

	page := open(t, f.client.FleetViewer(t.Context(), f.targets()[:1]))
	page.shows("#depots td:first-child", "^"+strings.ReplaceAll("depot-0003 depot-0008 depot-0020 depot-0020 depot-0030 depot-0017 depot-0016 depot-0004 depot-new depot-0031", " ", "\n"))
	page.shows("#depots", `depot-0003\tsilent\t.*no word for \d+ s, since \d\d:\d\d`, "\tbilling\t7 s\t6\t(?s:.*)application has stopped answering\n", "\tdispatch\t1 min 30 s\t90,000\t",
		"\t1 h 6 min\t", "slow or cut line", "depot-new\tnever reported", regexp.QuoteMeta(markup))
	page.shows("#state.bad, dd", "^needs attention\n33 of 41\n", "\n3 of 3\n")
	page.shows("svg title", "now: 1 h 6 min depot-0030", "now: 6 late", "depot-0004: lagging, and 3 below it", "depot-0003: silent, and 4 below it")
	page.until("document.images.length", "^0$")
	page.fits("fleet")

	page.click(`#branches [data-name="core-1"]`)
	page.click(`#tree [data-name="depot-0000"]`)
	page.shows("#path, #branches", "^all cores › core-1 › depot-0000 · its page\ndepot-0004 lagging 3 below it, 2 in trouble · its page\ndepot-0003 silent")
	page.fits("fleet-branch")

	// Two refreshes leave a selection alone, and the table then catches up.
	page.eval(`getSelection().selectAllChildren(document.querySelector("#depots a"))`)
	depots[4].stop()
	page.shows("dl", "silent\n2\n")
	page.until(`getSelection() + " " + document.querySelector(".held").id`, "^depot-0003 depots$")
	page.eval("getSelection().empty()")
	page.shows("#depots", "depot-0004\tsilent")

	page.click(`#depots [data-name="depot-0030"]`)
	page.shows("h1, #state, #applications", "^depot-0030\nlagging\n(?s:.*)dispatch")
	page.eval("history.back()")

	f.cores[0].stop() // the only one that it was given
	page.shows("dd, #cores", "\n2 of 3\n", "core-1\tdown")
	f.cores[1].stop()
	f.cores[2].stop()
	page.shows("#state.bad, dd", "^no core answers\nunknown\n")
}

// fleetPage serves the page with a report that is made up.
func fleetPage(report *atomic.Pointer[Report]) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", pages.Fleet)
	mux.HandleFunc("/fleet.json", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(report.Load()) })
	return mux
}

func TestFleetPageDoesNotReassureWithoutData(t *testing.T) {
	core := Node{Name: "core-1", Role: identity.Core, State: "leading", Detail: Detail{&v1.NodeStatus{Agreement: &v1.Agreement{}}}}
	with := func(f Fleet, warnings ...string) *Report {
		f.SampleSeconds = 10
		return &Report{Leader: "core-1", Cores: 1, Voting: 1, Problems: []string{}, Warnings: warnings, Nodes: []Node{core}, Fleet: &f}
	}
	var report atomic.Pointer[Report]
	report.Store(with(Fleet{History: []LagSample{{}}}))
	page := open(t, fleetPage(&report))
	page.until("document.title", "^no depot has reported")

	whole := LagSample{WorstLagSeconds: 0.1, Reporting: 9}
	report.Store(with(Fleet{Expected: 9, History: []LagSample{whole, whole, {Unheard: 9}, {Unheard: 9}, {Reporting: 6, Unheard: 3}, whole}}, "The uplinks are narrow."))
	page.shows("#state.warn, li.warn", "^little room\nThe uplinks are narrow.$")
	page.until(`[...document.querySelectorAll("#worst polyline")].map((line) => line.points.length)`, "^2,2$")
	page.shows("#worst .lost title", "^20 s ago: no report\n30 s ago: no report\n1 min ago: no report\n")
	page.shows("#worst .partial title", "^40 s ago: 0 ms; no report from 3$")

	report.Store(with(Fleet{Expected: 9, History: []LagSample{whole}}))
	page.until("document.title", "^all is well")
	page.server.Close()
	page.until("document.title", "^no answer")
}

func TestLongNamesHideNoColumn(t *testing.T) {
	long, silence, now := strings.Repeat("w", 63), 90.0, time.Now()
	status := &v1.NodeStatus{}
	behind(610, "application")(status)
	status.Progress[0].Name = long
	var report atomic.Pointer[Report]
	report.Store(&Report{
		Problems: []string{},
		Nodes: []Node{
			{Name: "c" + long[1:], Role: identity.Core, State: "down", SilentSeconds: &silence},
			{Name: long, Role: identity.Receiver, Address: "127.0.0.1:1", State: "lagging", Detail: Detail{status}},
		},
		Fleet: &Fleet{
			Expected: 1, SampleSeconds: 10, History: []LagSample{{From: now}},
			Late: []LateReceiver{{Name: long, Spells: []Spell{{From: now, Until: now, Cause: "application"}}}},
		},
	})
	page := open(t, fleetPage(&report))
	page.shows("#depots, #spells", "(?s)"+long+".*"+long+".*"+long)
	page.fits("long-names")
}

func TestWithoutAMajorityNoLineIsBlamed(t *testing.T) {
	f := newFleetRig(t, 3)
	f.cores[1].stop()
	f.cores[2].stop()
	f.depot("depot", func(s *v1.NodeStatus) {
		behind(30, "line")(s)
		s.WaitingFor = "waiting for word: check the network between here and there"
	})
	if got := table(t, f.await("depot: waiting for the cores")); !regexp.MustCompile(`dispatch .* cores\n`).MatchString(got) || strings.Contains(got, "line") {
		t.Errorf("the table is\n%s", got)
	}
	open(t, f.client.FleetViewer(t.Context(), f.targets())).shows("#state, #depots", "^nothing commits\n", "depot\twaiting\t(?s:.*)waiting for the cores")
}

// With -depots 2500 all of them report.
func TestOneThatDiesIsFoundAmongThousands(t *testing.T) {
	const expected = 2500
	f, began := newFleetRig(t, 7), time.Now()
	var depots []member
	var storm atomic.Bool
	for i := range *crowd {
		depots = append(depots, f.depot(depotName(i), func(s *v1.NodeStatus) {
			fedInTrees(i, 4, s)
			if storm.Load() && i%10 == 0 {
				behind(float64(400+i), "line")(s)
			}
		}, f.addresses...))
	}
	eventually(t, "the roster has heard of all", func() bool {
		r := f.client.Survey(t.Context(), f.targets(), true)
		return r.Fleet != nil && r.Fleet.History[0].Reporting >= uint32(*crowd) && f.cores[0].Status().GetFleet().GetExpected() == uint32(*crowd)
	})
	// A core rests for 2 s after a barrier and two metadata changes, or more if 384 names do not fit in one.
	metaChanges, bytes := f.log.size()
	if t.Logf("%d depots made %d metadata changes of %d bytes in all, in %v", *crowd, metaChanges, bytes, time.Since(began)); metaChanges > 7*uint64(4+time.Since(began).Seconds())+uint64(*crowd/100) {
		t.Error("that floods the log")
	}
	change := &v1.ChangeRosterRequest{}
	for i := range expected {
		change.Expect = append(change.Expect, depotName(i))
	}
	f.change(change)
	depots[57].stop()

	page := open(t, f.client.FleetViewer(t.Context(), f.targets()[:1]))
	page.shows("#troubles", "^depot-0057: no report reaches")
	page.shows("#depots", "^depot\t.*\ndepot-0057\tsilent\t.*no word for")
	page.shows("dl", "\nsilent\n1\n")
	if *crowd < expected {
		page.shows("dl", `never reported\n`+strings.Replace(fmt.Sprint(expected-*crowd), "", ",?", 2))
	}
	page.shows("#tree .bad title", "^depot-0057: silent")
	page.shows("#worst .partial title", "^now: .*; no report from 1 \\(")
	page.fits("crowd")

	// A tenth of them is late for a moment. Each is still listed once that is over.
	storm.Store(true)
	page.shows("dl", fmt.Sprintf("\nlagging\n%d\n", *crowd/10))
	storm.Store(false)
	page.until(`document.querySelector("dl").innerText.includes("lagging")`, "false")
	page.shows("#spells", "^depot\t.*\n"+depotName(*crowd-10), `\t\d+ min \d+ s\t[\d:]{8}\t[\d:]{8}\t\s*slow or cut line`)
	page.fits("crowd-late")
	page.click("#more-spells button")
	page.until(`document.querySelector("#spells").innerText.match(/cut line/g).length`, fmt.Sprintf("^%d$", *crowd/10))
	page.click("#late [data-from]")
	page.shows("#moment", `^\d+ depots? at \d\d:`)
	page.click("#moment button")

	page.search("depot-0057")
	page.shows("#tree .found title", "^depot-0057: silent[^\n]*$")
	page.shows("#path", "^all cores › core-.* › depot-0057 · its page$")
	page.until(`document.querySelector("#path a").href`, "/node/depot-0057/$")
	page.shows("#spells", `^depot\t.*\ndepot-0057\t.*\tnow\t\s*no report from the receiver`)
	page.fits("crowd-search")
	page.search("depot-")
	page.click("#more button")
	page.until(`document.querySelectorAll("#depots td:first-child").length`, fmt.Sprintf("^%d$", expected))
	page.click("#more button")
	page.shows("#more", "more depots")
	page.eval(`location = "/node/depot-0001/"`)
	page.until(`document.querySelector("#back:not([hidden])").href`, `:\d+/$`)
}

func TestAnOutageIsOneRowAndAWorkerIsNamed(t *testing.T) {
	now := time.Now()
	fleet := &Fleet{Expected: 20, SampleSeconds: 10, History: make([]LagSample, 360)}
	for i := range fleet.History {
		fleet.History[i] = LagSample{From: now.Add(-time.Duration(i) * 10 * time.Second), Reporting: 20}
	}
	fleet.History[6].Late = 20
	for i := range 20 {
		outage := Spell{From: now.Add(-time.Minute), Until: now.Add(-50 * time.Second), WorstLagSeconds: float32(10 + i), Cause: "waiting"}
		fleet.Late = append(fleet.Late, LateReceiver{Name: depotName(i), Spells: []Spell{outage}})
	}
	own := Spell{From: now.Add(-time.Hour / 2), Until: now.Add(-time.Hour / 2), WorstLagSeconds: 5, Cause: "application", Worker: "billing"}
	fleet.Late[3].Spells = append(fleet.Late[3].Spells, own)
	var report atomic.Pointer[Report]
	report.Store(&Report{Problems: []string{}, Nodes: []Node{}, Fleet: fleet})
	page := open(t, fleetPage(&report))
	page.shows("#spells", `^depot\t.*\n20 depots\t29 s\t.*\s*no word from the cores\ndepot-0003\t.*\s*slow or stuck application: billing$`)

	page.eval(`document.querySelector("#late").dispatchEvent(new MouseEvent("click",
		{ bubbles: true, clientX: document.querySelector("#late [data-from]").getBoundingClientRect().x - 10 }))`)
	page.shows("#moment", "^20 depots at")
	page.search("depot-0007")
	page.shows("#spells", `^depot\t.*\ndepot-0007\t17 s`)
}
