package renewal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/renewal"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// life is that of the first certificates.
const life = 30 * time.Second

var coreNames = []string{"core-1", "core-2", "core-3"}

type server interface {
	Status() *v1.NodeStatus
	Close() error
}

// site is a running cluster. Its holders have copies of their first files, which nothing changes.
type site struct {
	t       *testing.T
	ctx     context.Context
	net     transport.Network
	dir     string
	folder  *admin.Folder
	cores   []string
	hosts   []string // a name's place gives its address
	disks   map[string]*faultfs.Memory
	running map[string]server
}

func newSite(t *testing.T, coreLife time.Duration) *site {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s := &site{
		t: t, ctx: ctx, net: virtual.Network(t), dir: t.TempDir(),
		disks: map[string]*faultfs.Memory{}, running: map[string]server{},
	}
	t.Cleanup(func() {
		for name := range s.running {
			s.stop(name)
		}
	})
	var err error
	s.folder, err = admin.CreateFolder(t.TempDir(), "test", coreNames)
	s.must(err)
	s.issue(identity.Request{Role: identity.Core, Validity: coreLife}, coreNames...)
	s.issue(identity.Request{Role: identity.Operator, Validity: coreLife}, "operator")
	for place, name := range coreNames {
		s.cores = append(s.cores, s.address(name))
		s.disks[name] = faultfs.NewMemory(rand.New(rand.NewPCG(1, uint64(place))))
		id := store.Identity{Cluster: s.folder.Cluster(), Core: record.Core(place), Cores: len(coreNames)}
		s.must(store.Format(s.disks[name], "/data", id))
	}
	s.startCores(coreNames...)
	operator := admin.Client{Network: s.net}
	operator.Credentials, err = identity.Load(s.folder.CredentialsFile("operator"))
	s.must(err)
	_, err = operator.Found(s.ctx, s.folder, s.cores, time.Minute, nil)
	s.must(err)
	s.awaitReady(coreNames...)
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) file(name string) string    { return filepath.Join(s.dir, name+".pem") }
func (s *site) dataDir(name string) string { return filepath.Join(s.dir, name) }
func (s *site) saved(name string) string   { return filepath.Join(s.dir, name, renewal.File) }

func (s *site) address(name string) string {
	if !slices.Contains(s.hosts, name) {
		s.hosts = append(s.hosts, name)
	}
	return fmt.Sprintf("127.0.1.%d:7400", 1+slices.Index(s.hosts, name))
}

func (s *site) issue(request identity.Request, names ...string) {
	time.Sleep(time.Millisecond) // so that it differs in time from what came before
	s.must(s.folder.Issue(request, names, true))
	for _, name := range names {
		file, err := os.ReadFile(s.folder.CredentialsFile(name))
		s.must(errors.Join(err, vfs.WriteFile(s.file(name), file)))
	}
}

func (s *site) load(name string) *identity.Credentials {
	credentials, err := identity.Load(s.file(name))
	s.must(err)
	return credentials
}

func (s *site) startCores(names ...string) {
	for _, name := range names {
		started, err := core.Start(s.ctx, core.Config{
			Node:  node.Config{Credentials: s.load(name), Network: s.net, Listen: s.address(name), DataDir: s.dataDir(name)},
			Cores: s.cores, DataDir: "/data", MarkDir: "/marks", FS: s.disks[name],
		})
		s.must(err)
		s.running[name] = started
	}
}

func (s *site) startDepot(name, dataDir string, seeds ...string) {
	started, err := tidewater.StartReceiver(s.ctx, tidewater.ReceiverConfig{
		Credentials: s.file(name), Seeds: seeds, Listen: s.address(name), DataDir: dataDir,
	}, coretest.ReceiverOn(s.net))
	s.must(err)
	s.running[name] = started
}

func (s *site) stop(names ...string) {
	for _, name := range names {
		s.must(s.running[name].Close())
		delete(s.running, name)
	}
}

func (s *site) operator() admin.Client {
	return admin.Client{Credentials: s.load("operator"), Network: s.net}
}

func (s *site) renew(options admin.RenewOptions, cores ...string) {
	options.Validity = time.Hour
	_, err := s.folder.Renew(options)
	s.must(err)
	renewals, err := s.folder.Renewals()
	s.must(err)
	for _, outcome := range s.operator().HandRenewals(s.ctx, cores, renewals) {
		s.must(outcome.Err)
	}
}

func (s *site) await(what string, ok func() bool) {
	s.t.Helper()
	for !ok() {
		if s.ctx.Err() != nil {
			s.t.Fatalf("waited in vain until %s", what)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *site) awaitReady(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.await(name+" is ready", func() bool { return s.running[name].Status().GetWaitingFor() == "" })
	}
}

func (s *site) renewed(name string) bool {
	return time.Until(s.running[name].Status().GetCertificateExpiry().AsTime()) > life
}

func (s *site) warns(name, text string) bool {
	return strings.Contains(strings.Join(s.running[name].Status().GetWarnings(), "\n"), text)
}

func (s *site) awaitWarning(name, text string, want bool) {
	s.t.Helper()
	s.await(fmt.Sprintf("it is %t that %s warns %q", want, name, text), func() bool { return s.warns(name, text) == want })
}

func (s *site) outlive(name string) { time.Sleep(time.Until(s.load(name).Self().Expiry) + time.Second) }

func (s *site) dial(name string) (*tidewater.Client, error) {
	client, err := tidewater.Dial(s.ctx, s.file(name), s.cores, coretest.ClientOn(s.net))
	if err == nil {
		s.t.Cleanup(client.Close)
	}
	return client, err
}

// read follows the stream at one node, and returns how far it has come. Each command is to be its own index.
func (s *site) read(name, at string) *atomic.Uint64 {
	config := tidewater.SubscriberConfig{Credentials: s.file(name), Addresses: []string{s.address(at)}}
	subscriber, err := tidewater.NewSubscriber(config, coretest.SubscriberOn(s.net))
	s.must(err)
	s.t.Cleanup(func() { _ = subscriber.Close() })
	last := new(atomic.Uint64)
	go func() {
		for command, err := range subscriber.Subscribe(s.ctx, tidewater.From(1)) {
			if s.ctx.Err() == nil && (err != nil || string(command.Data) != fmt.Sprint(last.Add(1))) {
				s.t.Errorf("%s at %s got %q at %d: %v", name, at, command.Data, command.Index, err)
			}
		}
	}()
	return last
}

func TestAFleetOutlivesItsFilesUnderFaults(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, life)
		depots := []string{"steady", "stateless", "offline", "full-disk"}
		s.issue(identity.Request{Role: identity.Receiver, Validity: life, Zone: new("west")}, depots...)
		s.issue(identity.Request{Role: identity.Client, Validity: life}, "writer", "reader")
		s.startDepot("steady", s.dataDir("steady"), s.cores...)
		s.startDepot("stateless", "", s.address("steady"))
		s.startDepot("full-disk", s.dataDir("full-disk"), s.cores...)
		s.must(os.MkdirAll(filepath.Join(s.saved("full-disk"), "in the way"), 0o700))
		writer, err := s.dial("writer")
		s.must(err)
		readers, sent := []*atomic.Uint64{s.read("reader", "steady"), s.read("reader", "stateless")}, uint64(0)
		commit := func() {
			t.Helper()
			sent++
			_, err := writer.Submit(s.ctx, fmt.Append(nil, sent))
			s.must(err)
			for _, reader := range readers {
				s.await("all have read the command", func() bool { return reader.Load() == sent })
			}
		}
		commit()

		// One core is down, and another is out of the operator's reach.
		s.stop("core-3")
		s.renew(admin.RenewOptions{}, s.cores[0])
		for name := range s.running {
			s.await(name+" is renewed", func() bool { return s.renewed(name) })
		}
		if s.load("steady").Self().RenewalDue(time.Now()) {
			t.Error("the nodes were not told, and had to ask")
		}
		s.awaitWarning("full-disk", "renewals are not saved", true)
		s.must(os.RemoveAll(s.saved("full-disk")))
		s.awaitWarning("full-disk", "renewals are not saved", false)

		// The one core that was handed the renewals loses them.
		s.await("core-2 has them too", func() bool {
			saved, _ := os.ReadFile(s.saved("core-2"))
			return len(identity.CertificatesIn(saved)) > len(depots)
		})
		s.stop("core-1")
		s.must(os.Truncate(s.saved("core-1"), 100))
		s.startCores("core-1")
		for end := s.load("writer").Self().Expiry.Add(time.Second); time.Now().Before(end); time.Sleep(time.Second / 2) {
			commit()
		}

		// All files have expired now.
		s.stop("core-2", "stateless", "full-disk")
		s.must(os.Truncate(s.saved("full-disk"), 100))
		s.startCores("core-3")
		s.startDepot("stateless", "", s.address("steady"))
		s.startDepot("offline", s.dataDir("offline"), s.cores...)
		s.startDepot("full-disk", s.dataDir("full-disk"), s.cores...)
		readers = append(readers, s.read("reader", "offline"), s.read("reader", "full-disk"))
		writer, err = s.dial("writer")
		s.must(err)
		commit()
		for name, running := range s.running {
			if s.warns(name, "certificate") || (slices.Contains(depots, name) && running.Status().GetZone() != "west") {
				t.Errorf("%s has the status %v", name, running.Status())
			}
		}

		// A node with a data folder needs nobody.
		s.stop("core-1", "core-3", "offline")
		s.startDepot("offline", s.dataDir("offline"), s.address("nobody"))
		s.startCores("core-3")
		if !s.renewed("offline") || !s.renewed("core-3") {
			t.Error("a restart has lost a renewal")
		}
		s.startCores("core-1", "core-2")
		commit()
	})
}

func TestAClusterThatHasExpiredIsRenewedWithOneCommand(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, life/6)
		s.issue(identity.Request{Role: identity.Receiver, Validity: life / 6}, "depot")
		s.startDepot("depot", "", s.cores...)
		s.outlive("depot")
		s.awaitWarning("core-1", "the certificate expired", true)
		s.renew(admin.RenewOptions{Expired: true}, s.cores[0])
		client, err := s.dial("operator")
		s.must(err)
		_, err = client.Submit(s.ctx, []byte("1"))
		s.must(err)
		reader := s.read("operator", "depot")
		s.await("the depot delivers", func() bool { return reader.Load() == 1 })

		// After a restore no core has the renewals, and the cores may come up after the operator has begun.
		s.stop(coreNames...)
		operator, founded := s.operator(), make(chan error, 1)
		go func() {
			_, err := operator.Found(s.ctx, s.folder, s.cores, time.Minute, nil)
			founded <- err
		}()
		for _, name := range coreNames {
			time.Sleep(time.Second)
			s.must(os.RemoveAll(s.saved(name)))
			s.startCores(name)
		}
		s.must(<-founded)
		s.awaitReady(coreNames...)
	})
}

func TestEveryCertificateInUseIsWarnedOf(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, time.Hour)
		s.issue(identity.Request{Role: identity.Receiver}, "depot")
		s.issue(identity.Request{Role: identity.Receiver, Validity: life / 3}, "lapsed")
		s.issue(identity.Request{Role: identity.Client, Validity: life}, "writer", "reader", "forgotten")
		s.issue(identity.Request{Role: identity.Monitor, Validity: life}, "scraper")
		s.startDepot("depot", "", s.cores...)
		s.startDepot("lapsed", "", s.cores...)
		_, err := s.dial("writer")
		s.must(err)
		s.read("reader", "depot")
		targets := []admin.Target{{Role: identity.Core, Address: s.cores[0]}}
		admin.Client{Credentials: s.load("scraper"), Network: s.net}.Survey(s.ctx, targets, false)
		if s.warns("core-1", "certificate") {
			t.Error("a core warns too early")
		}

		s.awaitWarning("lapsed", "the certificate ends", true)
		s.awaitWarning("lapsed", "the certificate expired", true)
		for _, name := range coreNames { // They forget its last report.
			s.stop(name)
			s.startCores(name)
		}
		stateIs := func(state health.State) func() bool {
			return func() bool {
				return slices.ContainsFunc(s.operator().Survey(s.ctx, targets, true).Nodes, func(n admin.Node) bool {
					return n.Name == "lapsed" && n.State == state && !strings.Contains(fmt.Sprint(n.Problems), "retire")
				})
			}
		}
		s.await("the depot is called expired", stateIs(health.Expired))

		someCoreWarns := func(text string) bool { // A client is known only to the cores that it dials.
			return slices.ContainsFunc(coreNames, func(name string) bool { return s.warns(name, text) })
		}
		s.await("a core warns of the writer", func() bool { return someCoreWarns("client writer uses a certificate that ends") })
		s.awaitWarning("depot", "client reader uses a certificate that ends", true)
		admin.Client{Credentials: s.load("scraper"), Network: s.net}.Survey(s.ctx, targets, false)
		s.renew(admin.RenewOptions{Names: []string{"writer", "reader", "scraper", "lapsed"}}, s.cores...)
		s.await("no core warns of the writer", func() bool { return !someCoreWarns("client writer") })
		s.awaitWarning("depot", "client reader", false)
		if s.load("writer").Self().Expired() || !s.warns("core-1", "monitor scraper") {
			t.Error("a warning must end when its holder takes the renewal, and not before")
		}
		s.await("the depot is back", stateIs(health.Ready))

		s.outlive("forgotten")
		_, err = s.dial("forgotten")
		if !errors.Is(err, tidewater.ErrDenied) || !strings.Contains(err.Error(), "client forgotten expired at") {
			t.Errorf("got %v", err)
		}
	})
}

func TestOnlyTheRightfulHolderGainsFromRenewals(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, time.Hour)
		brief := identity.Request{Role: identity.Client, Validity: life / 6}
		s.issue(brief, "revoked", "replaced", "honest")
		s.issue(identity.Request{Role: identity.Operator, Validity: brief.Validity}, "former")
		time.Sleep(time.Millisecond)
		s.must(s.folder.Issue(brief, []string{"replaced"}, true))
		// The folder does not know of this, like an old copy of it.
		revocation, err := s.folder.Authority.Revoke("revoked", time.Now())
		s.must(errors.Join(err, s.operator().Revoke(s.ctx, s.cores, revocation)[0].Err))
		s.renew(admin.RenewOptions{Names: []string{"revoked", "replaced", "honest"}}, s.cores...)
		s.outlive("former")

		s.must(os.Rename(s.folder.CredentialsFile("revoked"), s.file("revoked and renewed")))
		for name, want := range map[string]string{
			"honest": "<nil>", "replaced": "not renewed", "revoked": "is revoked", "revoked and renewed": "is revoked",
		} {
			_, err := s.dial(name)
			if !strings.Contains(fmt.Sprint(err), want) || (err != nil && !errors.Is(err, tidewater.ErrDenied)) {
				t.Errorf("%s got %v, want %s", name, err, want)
			}
		}

		if !slices.ContainsFunc(coreNames, func(name string) bool { return s.warns(name, "install its later file") }) {
			t.Error("no core tells why the replaced key is not renewed")
		}

		good := s.load("honest").Certificate().DER
		forged := bytes.Replace(good, []byte("honest"), []byte("forged"), 1)
		for _, c := range []struct {
			caller, want string
			call         transport.RenewalCall
		}{
			{"honest", "only for its own", transport.RenewalCall{Find: &transport.RenewalQuery{Name: "replaced"}}},
			{"honest", "only for its own", transport.RenewalCall{ListUnless: []byte{1}}},
			{"former", "only for its own", transport.RenewalCall{Keep: [][]byte{good}}},
			{"operator", "untrusted", transport.RenewalCall{Keep: [][]byte{forged}}},
			{"operator", "malformed", transport.RenewalCall{Keep: [][]byte{good[:100]}}},
		} {
			_, err := transport.NewEndpoint(s.load(c.caller), s.net).CallRenewals(s.ctx, s.cores[0], c.call)
			if !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("%s got %v, want %s", c.caller, err, c.want)
			}
		}
	})
}

func TestAnOperatorWhoHasOutlivedTheFileRenewsOneName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, life/6)
		s.renew(admin.RenewOptions{}, s.cores...)
		s.outlive("operator")
		results, err := s.folder.Renew(admin.RenewOptions{Names: []string{"core-1"}})
		s.must(err)
		for _, outcome := range s.operator().HandRenewals(s.ctx, s.cores, []identity.Certificate{results[0].Certificate}) {
			s.must(outcome.Err)
		}
	})
}

func TestTheRenewalOfANewKeyKeepsThatOfTheOldOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, request := newSite(t, time.Hour), identity.Request{Role: identity.Client, Validity: life / 10}
		s.issue(request, "app")
		s.renew(admin.RenewOptions{}, s.cores...)
		s.outlive("app")
		s.must(s.folder.Issue(request, []string{"app"}, true))
		s.renew(admin.RenewOptions{}, s.cores...)
		_, err := s.dial("app")
		s.must(err)
	})
}

func TestAShortJobShowsItsRenewal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, time.Hour)
		s.issue(identity.Request{Role: identity.Client, Validity: life / 3}, "app")
		s.renew(admin.RenewOptions{}, s.cores...)
		credentials := s.load("app")
		time.Sleep(time.Until(credentials.Self().RenewalTime()))
		conn, err := node.Dial(s.ctx, credentials, slowDials{s.net, 10 * time.Millisecond}, s.cores[0], node.Submit)
		s.must(err)
		conn.Close()
		time.Sleep(100 * time.Millisecond)
		if s.warns(coreNames[0], "client app") {
			t.Error("the core warns of a certificate that is renewed")
		}
	})
}

type slowDials struct {
	transport.Network
	delay time.Duration
}

func (n slowDials) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := wake.After(ctx, n.delay); err != nil {
		return nil, err
	}
	return n.Network.Dial(ctx, address)
}

func TestStatusReachesFarCoresWithACertificateThatIsDue(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, time.Hour)
		s.issue(identity.Request{Role: identity.Monitor, Validity: life}, "eye")
		client := admin.Client{Credentials: s.load("eye"), Network: slowDials{s.net, 900 * time.Millisecond}}
		time.Sleep(time.Until(client.Credentials.Self().RenewalTime()))
		if !client.Survey(s.ctx, []admin.Target{{Role: identity.Core, Address: s.cores[0]}}, false).Answered() {
			t.Error("no core has answered")
		}
	})
}

func TestARenewalExtendsNoCopyOfAFile(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, time.Hour)
		s.issue(identity.Request{Role: identity.Client, Validity: life}, "owner")
		file, err := os.ReadFile(s.file("owner"))
		s.must(errors.Join(err, vfs.WriteFile(s.file("copy"), file)))
		s.renew(admin.RenewOptions{Names: []string{"owner"}}, s.cores...)
		s.outlive("owner")
		_, err = s.dial("owner")
		s.must(err)
		if _, err := s.dial("copy"); err == nil {
			failure = errors.New("a copy whose certificate has ended is let in")
		}
	})
	knownbug.Always(t, "`renew` also extends a stolen copy of a file", "a copy whose certificate has ended is let in", failure)
}

func TestRenewalsOutlastAQuickRefillOfEveryCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSite(t, time.Hour)
		s.issue(identity.Request{Role: identity.Client, Validity: life}, "app")
		s.renew(admin.RenewOptions{Names: []string{"app"}}, s.cores...)
		for _, name := range coreNames {
			s.stop(name)
			s.disks[name].Replace("/data", nil)
			s.must(os.RemoveAll(s.dataDir(name)))
			s.startCores(name)
			s.awaitReady(name)
			s.awaitWarning(name, "renewals", false)
		}
		s.outlive("app")
		_, err := s.dial("app")
		s.must(err)
	})
}
