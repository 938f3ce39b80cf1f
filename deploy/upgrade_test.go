package deploy_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

var earlierProgram = flag.String("earlier", "", "the program of the release to upgrade from; by default this version stands in for it")

const (
	keptFolder = "/var/lib/tidewater/before-upgrade"
	setAside   = `find -H /var/lib/tidewater -maxdepth 1 -type f ! -name revocations.pem -exec mv -t "$(mktemp -d /var/lib/tidewater/failed-upgrade.XXXXXX)" {} +`
	retire     = `mv -T /var/lib/tidewater/before-upgrade "$(mktemp -d /var/lib/tidewater/failed-upgrade.XXXXXX)"`
)

// TestUpgradeAndGoBack follows the guide to this version and back, once by each way.
func TestUpgradeAndGoBack(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s := newSite(t)
	program := s.path("bin", "tidewater")
	if *earlierProgram != "" {
		program = *earlierProgram
	}
	s.check(errors.Join(os.Mkdir(s.path("earlier-bin"), 0o700), os.Symlink(program, s.path("earlier-bin", "tidewater"))))
	s.earlier = map[string]bool{}
	s.installProgram(true, append(nodes, adminMachine)...)
	s.follow(adminMachine, "tidewater init --name keelhaul east-1 east-2 east-3 central-1 central-2 west-1 west-2", "tidewater issue client dispatcher")
	_, err := s.try(adminMachine, "tidewater issue receiver "+strings.Join(depots, " "))
	s.check(err)
	s.startAfresh()

	// The first upgrade begins under load, and gets no majority up.
	s.submitWhile(func() { s.stop(nodes...) })
	s.upgrade(cores[:3]...)
	s.awaitStatus("three cores run", func(r report) bool { return r.count("down") == len(nodes)-3 })
	s.stop(cores[:3]...)
	s.putBack()
	s.start(nodes...)
	s.awaitHealth()
	for _, core := range cores {
		s.follow(core, "rm -rf "+keptFolder+" /var/lib/tidewater/failed-upgrade.*")
	}
	s.submitWhile(func() {})
	s.readAll()

	// The second works, and is given up after it has committed. The core that stops first lacks the last commands.
	s.stop(cores[0])
	s.submitWhile(func() {})
	s.readAll() // A command that the kept folders leave undecided would begin another history.
	s.stop(slices.Concat(cores[1:], depots)...)
	lastAcked := slices.Max(slices.Collect(maps.Keys(s.acked)))
	kept := s.upgrade(nodes...)
	s.awaitHealth()
	s.submitWhile(func() { s.powerOff(cores...) }) // so that some commands have an epoch which the earlier release never saw
	s.start(cores...)
	s.awaitHealth()
	before := s.readAll()
	if !maps.Equal(kept, s.keptFiles()) {
		t.Fatal("the new version has changed a file that the kept folder shares")
	}
	end, exported := s.restoreKept()
	maps.DeleteFunc(s.acked, func(index uint64, _ string) bool { return index > max(end, lastAcked) })
	after := s.readAll()
	sameData := func(a, b printed) bool { return bytes.Equal(a.Data, b.Data) }
	if end >= uint64(len(before)) || !slices.EqualFunc(before, slices.Concat(after[:len(after)-1], exported), sameData) {
		t.Fatalf("of %d commands, %d came back and %d were exported, with %d in the kept folder", len(before), len(after)-1, len(exported), end)
	}
	if undoFrom := s.resume(before[end-1]); undoFrom != 0 {
		t.Errorf("a reader at the kept folder's end is told to undo from %d", undoFrom)
	}
	if undoFrom := s.resume(before[end]); undoFrom != end+1 {
		t.Errorf("a reader that has applied %d is told to undo from %d", end+1, undoFrom)
	}
	if undoFrom := s.resume(before[len(before)-1]); undoFrom != end+1 && undoFrom != 1 {
		t.Errorf("a reader that has read past the blackout is told to undo from %d, want %d or 1", undoFrom, end+1)
	}
}

func (s *site) installProgram(earlier bool, machines ...string) {
	for _, machine := range machines {
		s.earlier[machine] = earlier
	}
}

// upgrade starts some of the stopped nodes on this version. It returns keptFiles as of before that.
func (s *site) upgrade(machines ...string) map[string]string {
	for _, core := range cores {
		s.follow(core, "mkdir "+keptFolder, "install -d -o tidewater "+keptFolder, "find -H /var/lib/tidewater -maxdepth 1 -type f -exec ln -t "+keptFolder+" {} +")
	}
	kept := s.keptFiles()
	s.installProgram(false, append(nodes, adminMachine)...)
	s.start(machines...)
	return kept
}

func (s *site) keptFiles() map[string]string {
	paths, err := filepath.Glob(s.path("*", "data", filepath.Base(keptFolder), "*"))
	s.check(err)
	files := map[string]string{}
	for _, path := range paths {
		files[path] = s.read(path)
	}
	return files
}

func (s *site) putBack() {
	s.installProgram(true, append(nodes, adminMachine)...)
	for _, core := range cores {
		s.follow(core, "ls "+keptFolder+"/meta", setAside,
			"find "+keptFolder+" -type f ! -name revocations.pem -exec mv -t /var/lib/tidewater {} +",
			retire, "rm -f /run/tidewater/*.mark")
	}
}

// restoreKept returns the last index in the kept folders, and the later commands as the folder that was set aside has them.
func (s *site) restoreKept() (end uint64, exported []printed) {
	s.awaitStatus("east-1 has all", func(r report) bool { return r.Nodes[0].LastIndex == r.LastIndex })
	s.stop(nodes...)
	output, err := s.try("east-1", "tidewater export --data-dir /var/lib/tidewater")
	s.check(err)

	s.putBack()
	s.start(cores...)
	s.awaitStatus("the cores are ready", func(r report) bool { return r.count("ready")+r.count("leading") == len(cores) })
	saved := s.follow("east-1", "tidewater backup"+withConfig+" --to /mnt/backup/before-upgrade")
	end, err = strconv.ParseUint(regexp.MustCompile(`commands +\d+ to (\d+)`).FindStringSubmatch(saved)[1], 10, 64)
	s.check(err)
	s.stop(cores...)
	for _, core := range cores {
		s.follow(core, strings.Replace(setAside, "-exec", "! -name roster.json -exec", 1),
			"tidewater restore"+withConfig+" --from /mnt/backup/before-upgrade")
	}
	s.start(nodes...)
	if *earlierProgram == "" {
		s.follow(adminMachine, "tidewater found")
	}
	s.awaitHealth()
	s.follow(adminMachine, "tidewater revoke")
	return end, s.parsePrinted(output)[end:]
}

// submitWhile commits commands that are no lines of text, and goes on sending during work.
func (s *site) submitWhile(work func()) {
	client, err := tidewater.Dial(s.t.Context(), s.credentials("dispatcher"), s.coreAddresses())
	s.check(err)
	submit := func(command string) error {
		index, err := client.Submit(s.t.Context(), []byte(command))
		if err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.acked[index] = command
		}
		return err
	}
	for _, command := range []string{"", "two\nlines\r\n", "\xff\xfe\x00\\", strings.Repeat("\xfb", tidewater.MaxCommandBytes)} {
		s.check(submit(command))
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for n := 0; submit(fmt.Sprintf("%d of %d", n, client.ID())) == nil; {
			n++
		}
	}()
	work()
	client.Close()
	<-ended
}

// printed is a line of tail --json.
type printed struct {
	Index, Epoch uint64
	Data         []byte
}

func (s *site) parsePrinted(output string) (commands []printed) {
	for line := range strings.Lines(output) {
		var command printed
		s.check(json.Unmarshal([]byte(line), &command))
		commands = append(commands, command)
	}
	return commands
}

// readAll has a depot deliver the whole log, in which every acknowledged command must be.
func (s *site) readAll() (commands []printed) {
	// This orders whatever a closed client had left on its way.
	last, err := s.try(adminMachine, "tidewater submit last")
	s.check(err)
	output, err := s.try(adminMachine, "tidewater tail --json --node depot-0001:7400 --count "+last)
	s.check(err)
	commands = s.parsePrinted(output)
	for index, want := range s.acked {
		if index > uint64(len(commands)) || string(commands[index-1].Data) != want {
			s.t.Fatalf("the acknowledged command %d, %.20q, is lost", index, want)
		}
	}
	return commands
}

// resume asks a depot for what follows a command, and returns the index to undo from, or 0.
func (s *site) resume(applied printed) uint64 {
	credentials, err := identity.Load(s.credentials("dispatcher"))
	s.check(err)
	client := transport.HTTPClient(credentials, nil, identity.Receiver)
	defer client.CloseIdleConnections()
	_, err = tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+s.addresses[depots[0]]).
		Read(s.t.Context(), connect.NewRequest(&v1.ReadRequest{FromIndex: applied.Index + 1, Epoch: applied.Epoch}))
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			if message, _ := detail.Value(); message != nil {
				if changed, ok := message.(*v1.EpochChanged); ok {
					return changed.GetFirstIndex()
				}
			}
		}
	}
	s.check(err)
	return 0
}
