package main

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

func TestDataOfFormat4OpensWhole(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	stored := tidewater.Position{Index: 13, Epoch: 260897509370093, Proof: "AQwB9Y_zxYCRmQOCgOqgy_FNCQ"}
	goOnFromRelease(t, "format-4", 260897526487278, stored)
}

func TestBackupOfFormat4IsRestoredWhole(t *testing.T) { restoreReleased(t, "format-4") }

// watchedTable notes the commands that it is given.
type watchedTable struct {
	lease.Table
	indexes []uint64
}

func (w *watchedTable) Apply(c tidewater.Command) error {
	w.indexes = append(w.indexes, c.Index)
	return w.Table.Apply(c)
}

func TestAReplicaOfLeasesGetsTheCommandsThatCouldHaveNoKey(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir, ctx := copyOfRelease(t, "format-4"), testContext(t)
	cores, as, stop := serveReleased(t, dir, dir+"/data")
	defer stop()
	config := tidewater.SubscriberConfig{Credentials: devcluster.CredentialsFile(dir, "app"), Addresses: cores}
	subscriber, table := must(tidewater.NewSubscriber(config))(t), new(watchedTable)
	defer func() { _ = subscriber.Close() }()
	r := must(replica.Start(table, replica.Config{Source: subscriber.Keys(lease.KeyPrefix), From: tidewater.From(11)}))(t)
	defer r.Close()
	for _, key := range []string{"gate", lease.Key("a"), "gate", lease.Key("b")} {
		succeeds(t, "", as("app", "submit", "--key", key, "{}")...)
	}
	equal(t, "the error of Sync", r.Sync(ctx), nil)
	r.Close()
	equal(t, "the indexes", fmt.Sprint(table.indexes), "[11 12 14 16]")
}
