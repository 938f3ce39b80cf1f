package admin

import (
	"context"
	"flag"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/identity/identitytest"
	"tidewater.example/tidewater/internal/rpc"
)

var (
	browser     = flag.String("browser", "chromium", "the Chromium or Chrome program for the pages' tests")
	screenshots = flag.String("screenshots", "", "a folder in which to save pictures of the pages")
)

const markup = `<img src=x onerror="document.body.remove()">`

func TestViewerOnlyReadsAndOnlyForLocalhost(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := serve(t, cluster.Core(0), func(*v1.NodeStatus) {})
	n.Mount("/commands", http.RedirectHandler("/", http.StatusFound), rpc.Access{Roles: identity.Roles()})
	viewer := Client{cluster.Credentials(identity.Operator, "admin")}.Viewer(n.Address())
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

// render returns what Chromium makes of a page after a few seconds, and saves a picture if asked to.
func render(t *testing.T, page http.Handler, picture string) (dom string) {
	t.Helper()
	program, err := exec.LookPath(*browser)
	if err != nil {
		t.Skipf("needs a browser: %v", err)
	}
	server := httptest.NewServer(page)
	defer server.Close()
	args := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=5000", "--window-size=1280,1500", "--dump-dom"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not start as root with its sandbox
	}
	if *screenshots != "" {
		args = append(args, "--screenshot="+filepath.Join(*screenshots, picture+".png"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, program, append(args, server.URL)...).Output()
	check(t, err)
	return string(output)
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
	dom := render(t, Client{cluster.Credentials(identity.Monitor, "watcher")}.Viewer(n.Address()), "node-ready")
	wantText(t, dom, ">depot-7</h1>", `class="badge good" role="status">ready</span>`, "<dd>42 ms</dd>", "<dd>1,234,567</dd>", "<td>67%</td>", ">core-1</text>", "<td>push trail</td><td>10 ms</td>")
	asText := regexp.MustCompile(`>(asked )?`+regexp.QuoteMeta(markup)+`</(li|td|text)>`).FindAllString(html.UnescapeString(dom), -1)
	if strings.Contains(dom, "<img") || len(asText) != 4 {
		t.Errorf("the markup should be text in 4 places, and is in %d:\n%s", len(asText), dom)
	}
}

func TestPageOfADepotThatIsMinutesBehindIsNotGreen(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := serve(t, cluster.Credentials(identity.Receiver, "depot-7"), func(s *v1.NodeStatus) {
		behind(610, "application")(s)
		s.Neighbors = []*v1.Neighbor{{Name: "depot-3", LanesIn: []uint32{0, 1}}, {Name: "depot-9", LanesOut: []uint32{1}}}
	})
	dom := render(t, Client{cluster.Credentials(identity.Monitor, "watcher")}.Viewer(n.Address()), "node-lagging")
	wantText(t, dom, `class="badge warn" role="status">lagging</span>`, "<dd>10 min 10 s</dd>", "<td>dispatch</td>", "<td>slow or stuck application</td>", "Check the application")
	if strings.Contains(dom, "badge good") {
		t.Errorf("something is green in:\n%s", dom)
	}
}

func TestFleetPageShowsTheWorstFirst(t *testing.T) {
	f := newFleetRig(t, 3)
	const depots = 40
	for i := range depots {
		f.depot(depotName(i), func(s *v1.NodeStatus) {
			switch fedInTrees(i, 3, s); i {
			case 4, 16, 17:
				behind(float64(10*i), "line")(s)
			case 30:
				behind(4000, "application")(s)
			case 31:
				s.Warnings = []string{markup}
			}
		})
	}
	f.depot(depotName(8), healthy)
	f.change(&v1.ChangeRosterRequest{Expect: []string{"depot-new"}})
	f.await("41 expected, 1 silent, 1 duplicate, 4 lagging, 35 ready")

	viewer := f.client.FleetViewer(t.Context(), f.targets()[:1])
	dom := render(t, viewer, "fleet")
	var order []string
	for _, row := range regexp.MustCompile(`<tr><td>(depot-\w+)</td><td><span class="badge`).FindAllStringSubmatch(dom, 7) {
		order = append(order, row[1])
	}
	wantText(t, strings.Join(order, " "), "depot-new depot-0008 depot-0030 depot-0017 depot-0016 depot-0004 depot-0031")
	wantText(t, dom, `class="badge bad" role="status">needs attention<`, "<dd>35 of 41</dd>", "<dd>3 of 3</dd>", "<td>1 h 6 min</td>", "<td>slow or cut line</td>",
		"<title>now: 1 h 6 min depot-0030</title>", "<title>now: 4 late</title>", "<title>depot-0004: lagging, and 3 below it</title>", ">tree 2 of 2</option>")
	if strings.Contains(dom, "<img") || !strings.Contains(html.UnescapeString(dom), markup) {
		t.Errorf("the markup should be text in:\n%s", dom)
	}

	fresh := f.client.FleetViewer(t.Context(), f.targets()[:1])
	f.cores[0].stop() // the only one that it was given
	wantText(t, render(t, fresh, "fleet-core-down"), "<dd>2 of 3</dd>", `<td>core-1</td><td><span class="badge bad">down<`)
	f.cores[1].stop()
	f.cores[2].stop()
	wantText(t, render(t, viewer, "fleet-dark"), `class="badge bad" role="status">no core answers<`, "<dd>unknown</dd>")
}
