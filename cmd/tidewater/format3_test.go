package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/devcluster"
)

// The epoch in testdata/format-3, and the client of its last command.
const (
	format3Epoch  uint64 = 260718785818036
	format3Client uint64 = 260718806257077
)

func TestDataOfFormat3OpensWhole(t *testing.T) {
	dir := copyOfRelease(t, "format-3")
	data := filepath.Join(dir, "data")
	contains(t, "the report", succeeds(t, "", "verify", "--data-dir", data), "commands  7 to 12")
	for last := 13; last <= 14; last++ { // The second start reads what the first has added.
		cores, as, stop := serveReleased(t, dir, data)
		ctx, app := testContext(t), devcluster.CredentialsFile(dir, "app")
		client := must(tidewater.Dial(ctx, app, cores, tidewater.Resume(format3Client, 1)))(t)
		for index := 12; index <= last; index++ {
			equal(t, "the index", must(client.Submit(ctx, fmt.Append(nil, "command ", index)))(t), uint64(index))
		}
		client.Close()
		checkFormat2(t, as, last)
		c := must(first(ctx, t, app, cores[0], tidewater.Position{Index: 13, Epoch: format3Epoch}))(t)
		equal(t, "the command at a stored position", string(c.Data), "command 13")
		fails(t, "is revoked", "", as("stolen", "submit", "never")...)
		stop()
	}
}

func TestBackupOfFormat3IsRestoredWhole(t *testing.T) { restoreReleased(t, "format-3") }
