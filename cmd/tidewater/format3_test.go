package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

func TestDataOfFormat3OpensWhole(t *testing.T) {
	goOnFromRelease(t, "format-3", 260718806257077, tidewater.Position{Index: 13, Epoch: 260718785818036})
}

// goOnFromRelease starts a released folder, makes a session of the client of its last command as the changelog says,
// and reads from the position after that.
func goOnFromRelease(t *testing.T, release string, lastClient uint64, stored tidewater.Position) {
	dir := copyOfRelease(t, release)
	data := filepath.Join(dir, "data")
	contains(t, "the report", succeeds(t, "", "verify", "--data-dir", data), "commands  7 to 12")
	for last := 13; last <= 14; last++ { // The second start reads what the first has added.
		cores, as, stop := serveReleased(t, dir, data)
		ctx, app := testContext(t), devcluster.CredentialsFile(dir, "app")
		equal(t, "the index of a repeat", repeat(t, app, cores[0], lastClient, 1, "command 12"), "12")
		client := must(tidewater.Dial(ctx, app, cores, tidewater.Session("billing", lastClient)))(t)
		equal(t, "the id", client.ID(), lastClient)
		equal(t, "the last number", client.LastSeq(), uint64(last-12))
		equal(t, "the index", must(client.Submit(ctx, fmt.Append(nil, "command ", last)))(t), uint64(last))
		client.Close()
		checkFormat2(t, as, last)
		c := must(first(ctx, t, app, cores[0], stored))(t)
		equal(t, "the command at a stored position", string(c.Data), "command 13")
		fails(t, "is revoked", "", as("stolen", "submit", "never")...)
		stop()
	}
}

func TestBackupOfFormat3IsRestoredWhole(t *testing.T) { restoreReleased(t, "format-3") }
