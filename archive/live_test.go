package archive_test

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/archive"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	writing "tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/remote"
)

func TestAReaderGoesOnToTheLiveStreamWithNoGap(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx, cluster, dir := t.Context(), coretest.Start(t), t.TempDir()
		client, cores := cluster.Client(), []string{cluster.Server.Status().GetAddress()}
		operator := admin.Client{Credentials: cluster.Credentials(identity.Operator, "operator"), Network: virtual.Network(t)}
		var last uint64
		commit := func() {
			for range 10 {
				last = must(client.Submit(ctx, fmt.Append(nil, last+1)))(t)
			}
		}
		trim := func() {
			if err := operator.Trim(ctx, cores, last+1, true)[0].Err; err != nil {
				t.Fatal(err)
			}
		}
		moveToArchive := func() {
			commit()
			writer := writing.Writer{Store: writing.Folder(dir), Source: remote.New(ctx, operator.Credentials, operator.Network, cores)}
			must(writer.Once(ctx))(t)
			trim()
		}
		moveToArchive()
		a, live := must(archive.Open(archive.Config{Location: dir}))(t), cluster.Subscriber().Reader
		next := uint64(1)
		for c, err := range a.Subscribe(ctx, live, tidewater.Position{}) {
			if err != nil || c.Index != next || string(c.Data) != fmt.Sprint(next) {
				t.Fatalf("wanted index %d, and got %+v, %v", next, c, err)
			}
			next++
			if c.Index == 5 { // The cluster moves on while the reader is in the archive.
				moveToArchive()
				commit()
			} else if c.Index == 30 {
				break
			}
		}

		trim()
		var failure error
		for _, err := range a.Subscribe(ctx, live, tidewater.From(15)) {
			failure = err
		}
		if trimmed, is := errors.AsType[*tidewater.TrimmedError](failure); !is || trimmed.Index != 21 || next != 31 {
			t.Errorf("where neither has the commands: %v", failure)
		}
	})
}
