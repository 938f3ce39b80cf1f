package main

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestIndexAndAwait(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	depot := d.nodes[1].Name
	words := func(line string) []string { return append(strings.Fields(line), "--dir", d.dir) }
	succeeds(t, "", words("submit a b")...)
	if got := succeeds(t, "", words("index --timeout 1m")...); got != "2\n" {
		t.Errorf("index printed %q", got)
	}
	contains(t, "through a receiver", succeeds(t, "", words("index --json --timeout 1m --node "+depot)...), `{"index":2,`)

	const await = "await --index 2 --name dispatch "
	fails(t, `no depot is expected to have the subscription "dispatch"`, "", words(await+"--declared --timeout 1m")...)
	fails(t, "a worker's id needs the name", "", words("tail --worker north")...)
	fails(t, "id of a worker", "", words("tail --name dispatch --worker no/rth")...)
	succeeds(t, "", words("expect "+depot+"/dispatch "+depot+"/batch")...)
	tail := program(t, words("tail --name dispatch")...)
	if err := tail.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = tail.Process.Kill() // it may have failed
		_ = tail.Wait()         // it was killed
	}()
	succeeds(t, "", words(await+"--timeout 1m")...)
	succeeds(t, "", words("tail --name batch --count 1")...)
	succeeds(t, "", words("await --index 1 --name batch --timeout 1m")...)
	if o := finish(t, program(t, words("await --index 2 --name batch --timeout 0s")...), ""); o.status == 0 {
		t.Errorf("a command that tail has not printed counts as applied: %+v", o)
	}
	fails(t, "--zone is empty", "", words(await+"--zone=")...)
	fails(t, "from 0 to an hour", "", words(await+"--timeout 2h")...)

	succeeds(t, "", words("expect depot/dispatch --count 1")...)
	for ctx := testContext(t); ; time.Sleep(10 * time.Millisecond) {
		late := finish(t, program(t, words(await+"--timeout 0s")...), "")
		if late.stdout == "depot-0001\tsilent\t0\n" && late.status == 1 {
			break
		}
		if late.status == 0 || ctx.Err() != nil {
			t.Fatalf("with a depot that has never run, await gave %+v", late)
		}
	}
	succeeds(t, "", words("retire depot/dispatch --count 1")...)
	succeeds(t, "", words(await+"--timeout 1m")...)
	kill(d.nodes[0].PID)
	fails(t, "no read index", "", words("index --timeout 1s")...)
}
