package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

func TestADamagedLogIsCopiedOnlyOnTheOperatorsWord(t *testing.T) {
	d, ctx := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0"), testContext(t)
	credentials := devcluster.CredentialsFile(d.dir, devcluster.Client)
	client := must(tidewater.Dial(ctx, credentials, d.nodes.Addresses(identity.Core)))(t)
	defer client.Close()
	for _, command := range []string{"<first>", "<second>", "<third>"} {
		must(client.Submit(ctx, []byte(command)))(t)
		succeeds(t, "", "backup", "--data-dir", d.nodes[0].DataDir, "--to", t.TempDir()) // It ends the block, too.
	}
	kill(d.nodes[0].PID)
	data := d.nodes[0].DataDir
	for _, name := range must(filepath.Glob(filepath.Join(data, "*.log")))(t) {
		spoiled := bytes.ReplaceAll(must(os.ReadFile(name))(t), []byte("<second>"), []byte("<sec0nd>"))
		equal(t, "the error of spoiling", os.WriteFile(name, spoiled, 0o600), nil)
	}

	core := devcluster.CredentialsFile(d.dir, d.nodes[0].Name)
	for _, args := range [][]string{
		{"backup", "--data-dir", data, "--to", t.TempDir()},
		{"restore", "--from", data, "--data-dir", t.TempDir(), "--credentials", core},
	} {
		refusal := finish(t, program(t, args...), "")
		contains(t, "the refusal", refusal.stderr, "give --yes")
		contains(t, "the refusal", refusal.stderr, "lost      commands 2 to 2, which are damaged")
		contains(t, "the refusal", refusal.stderr, "lost      so commands 2 to 3")
		contains(t, "the report", succeeds(t, "", append(args, "--yes")...), "commands  1 to 1\n")
	}
	contains(t, "the export", fails(t, "damaged", "", "export", "--data-dir", data, "--from", "3"), `"index":3`)
}
