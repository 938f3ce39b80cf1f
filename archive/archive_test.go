package archive_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/archive"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	writing "tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func archiveOf(t *testing.T, logs ...*archivetest.Log) (*archive.Archive, string) {
	cluster, dir := identitytest.New(t, 1), t.TempDir()
	for _, log := range logs {
		must((&writing.Writer{Store: writing.Folder(dir), Source: log.Source(cluster.Core(0))}).Once(t.Context()))(t)
	}
	return must(archive.Open(archive.Config{Location: dir, Credentials: cluster.File(identity.Client, "reader")}))(t), dir
}

func read(t *testing.T, a *archive.Archive, q archive.Query) (all []tidewater.Command, _ error) {
	for c, err := range a.Read(t.Context(), q) {
		if err != nil {
			return all, err
		}
		all = append(all, c)
	}
	return all, nil
}

func TestCommandsAreSelectedByIndexTimeAndKey(t *testing.T) {
	log := archivetest.NewLog()
	for range 3 {
		log.Append(time.Hour,
			stream.Command{Sender: []byte("gate"), Key: []byte("yard/1")},
			stream.Command{Sender: []byte("desk"), Key: []byte("y")},
			stream.Command{Sender: []byte("desk")})
	}
	a, dir := archiveOf(t, log)
	hour := func(n int) time.Time { return archivetest.Start.Add(time.Duration(n) * time.Hour) }
	for want, q := range map[string]archive.Query{
		"8 desk y, 9 desk , ":                           {From: tidewater.From(8)},
		"1 gate yard/1, 4 gate yard/1, 7 gate yard/1, ": {Keys: []string{"yard/", "dock/"}},
		"4 gate yard/1, 5 desk y, ":                     {Keys: []string{"y"}, Since: hour(2), Until: hour(3)},
		"3 desk , ":                                     {From: tidewater.From(3), Keys: []string{""}, Until: hour(1).Add(1)},
		"7 gate yard/1, ":                               {Keys: []string{"yard/1"}, Since: hour(2).Add(1)},
	} {
		var got strings.Builder
		for _, c := range must(read(t, a, q))(t) {
			fmt.Fprintf(&got, "%d %s %s, ", c.Index, c.Sender, c.Key)
		}
		if got.String() != want {
			t.Errorf("got %q, want %q", &got, want)
		}
	}
	stranger := must(archive.Open(archive.Config{Location: dir, Credentials: identitytest.New(t, 1).File(identity.Client, "reader")}))(t)
	if got, err := read(t, stranger, archive.Query{}); len(got) > 0 || err == nil {
		t.Error("another cluster's archive was trusted")
	}
}

func TestAPositionInAnUndoneHistoryIsRefused(t *testing.T) {
	old := archivetest.NewLog()
	old.Grow(10, "a")
	before, _ := archiveOf(t, old)
	seen := must(read(t, before, archive.Query{}))(t)
	for _, log := range []*archivetest.Log{old.Restore(5), old.RollBack(5)} {
		log.Grow(10, "b")
		a, _ := archiveOf(t, old, log)
		for _, last := range seen {
			for _, at := range []tidewater.Position{last.Next(), {Index: last.Index + 1, Epoch: last.Epoch}} {
				got, err := read(t, a, archive.Query{From: at})
				changed, _ := errors.AsType[*tidewater.EpochError](err)
				kept := err == nil && len(got) == 30-int(last.Index)
				undone := len(got) == 0 && changed != nil && changed.FirstIndex == 11
				if (last.Index <= 10 && !kept) || (last.Index > 10 && !undone) {
					t.Errorf("from %+v: %d commands, %v", at, len(got), err)
				}
			}
		}
	}
}

func TestOnlyThisPackageLinksAClientForS3(t *testing.T) {
	linked := string(must(exec.CommandContext(t.Context(), "go", "list", "-deps", "..", "../replica", "../lease").Output())(t))
	if strings.Contains(linked, "minio") {
		t.Error("every application links it")
	}
}
