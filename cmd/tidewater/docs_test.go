package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func needs(t *testing.T, tools ...string) {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s, which .ci/run installs", tool)
		}
	}
}

func TestAPIDocs(t *testing.T) { runConsoleBlocks(t, "api.md") }

func TestGatewayDocs(t *testing.T) { runConsoleBlocks(t, "gateway.md") }

func TestSnapshotDocs(t *testing.T) { runConsoleBlocks(t, "snapshots.md") }

// runConsoleBlocks runs those of a page as one session of a shell.
func runConsoleBlocks(t *testing.T, name string, devFlags ...string) {
	needs(t, "bash", "curl", "jq", "node")
	var script, want strings.Builder
	page := string(must(os.ReadFile("../../docs/" + name))(t))
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(block[1]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				script.WriteString(command)
			} else {
				want.WriteString(line)
			}
		}
	}
	bin := t.TempDir()
	if err := os.Symlink(must(os.Executable())(t), filepath.Join(bin, "tidewater")); err != nil {
		t.Fatal(err)
	}
	shell := exec.CommandContext(testContext(t), "bash", "-e", "-o", "pipefail", "-c", script.String())
	shell.Dir = "../.."
	shell.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "D="+startDev(t, t.TempDir(), append(devFlags, "--cores", "3", "--receivers", "1")...).dir)
	// A client that fails over while it registers uses up two ids, and times differ in each run.
	withoutIDs := func(s string) string {
		return regexp.MustCompile(`"(client|epoch|leaseTimeUs|lease_time_us)":"?\d+|"proof":"[-\w]+|[-\d]{10}T[:\d]{8}\.\d{6}Z`).ReplaceAllString(s, "")
	}
	if o := finish(t, shell, ""); o.status != 0 || withoutIDs(o.stdout) != withoutIDs(want.String()) || want.Len() == 0 {
		t.Errorf("status %d: %s\ngot:\n%s\nwant:\n%s", o.status, o.stderr, o.stdout, want.String())
	}
}

func TestNodeClientLeavesACutOffReceiver(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	needs(t, "node")
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	succeeds(t, "", "submit", "--dir", d.dir, "a")
	ports, release, err := loopback.Reserve(2, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	cutOff, nobody := ports[0], ports[1]
	background(t, "receiver", "--credentials", devcluster.CredentialsFile(d.dir, "receiver-1"), "--listen", cutOff, "--cores", nobody)
	credentials := devcluster.CredentialsFile(d.dir, devcluster.Client)

	// With no other node to turn to, tail waits and says why.
	tail := program(t, "tail", "--credentials", credentials, "--node", cutOff)
	warnings := bufio.NewScanner(must(tail.StderrPipe())(t))
	if err := tail.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = tail.Wait() }) // the test's context has ended
	for !strings.Contains(warnings.Text(), "lost touch with the cores") {
		if !warnings.Scan() {
			t.Fatal("tail never said that its receiver is cut off")
		}
	}

	const script = `import { Tidewater } from "../../examples/node/tidewater.mjs";
		const [credentials, ...receivers] = process.argv.slice(1);
		for await (const { data } of new Tidewater({ credentials, cores: [], receivers }).subscribe()) { console.log(String(data)); process.exit(); }`
	o := finish(t, exec.CommandContext(testContext(t), "node", "--input-type=module", "-e", script, credentials, cutOff, d.nodes[1].Address()), "")
	equal(t, "what the client read", o, outcome{stdout: "a\n"})
}

func TestNodeClientsCallsLeaveAFailedReceiverTogether(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	needs(t, "node")
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	succeeds(t, "", "submit", "--dir", d.dir, "a")
	// The first address fails both calls at one moment, as their timeouts do at a receiver that hangs.
	const script = `import { Tidewater } from "../../examples/node/tidewater.mjs";
		import { createServer } from "node:net";
		import { once } from "node:events";
		const [credentials, sound] = process.argv.slice(1), calls = [];
		const failing = createServer((call) => {
			if (calls.push(call) > 2) throw new Error("a call has come back to the failed receiver");
			if (calls.length === 2) calls.forEach((c) => c.destroy());
		}).listen(0, "127.0.0.1");
		await once(failing, "listening");
		const client = new Tidewater({ credentials, cores: [], receivers: ["127.0.0.1:" + failing.address().port, sound] });
		for (const { value } of await Promise.all([client.subscribe().next(), client.subscribe().next()])) console.log(String(value.data));
		process.exit();`
	credentials := devcluster.CredentialsFile(d.dir, devcluster.Client)
	o := finish(t, exec.CommandContext(testContext(t), "node", "--input-type=module", "-e", script, credentials, d.nodes[0].Address()), "")
	equal(t, "what the client read", o, outcome{stdout: "a\na\n"})
}

func TestNodeClientReadsFromZero(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	needs(t, "node")
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	succeeds(t, "", "submit", "--dir", d.dir, "a")
	const script = `import { Tidewater } from "../../examples/node/tidewater.mjs";
		const [credentials, ...cores] = process.argv.slice(1);
		const client = new Tidewater({ credentials, cores });
		for await (const { index, data } of client.subscribe(0n)) {
			console.log(index + ": " + data);
			if (String(data) === "b") process.exit();
			await client.submit("b");
		}`
	o := finish(t, exec.CommandContext(testContext(t), "node", "--input-type=module", "-e", script, devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes[0].Address()), "")
	equal(t, "what the client read", o, outcome{stdout: "1: a\n2: b\n"})
}

func TestNodeClientFailsOver(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	needs(t, "node")
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "2")
	for _, n := range []devcluster.Node{d.nodes[0], d.nodes[3]} { // the first core, and the first receiver
		if err := syscall.Kill(n.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	o := finish(t, exec.CommandContext(testContext(t), "node", "../../examples/node/main.mjs", d.dir, "a", "", "é"), "")
	equal(t, "what the example printed", o, outcome{stdout: "1: a\n2: \n3: é\n"})
}
