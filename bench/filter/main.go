// Filter measures what a reader of one depot's keys costs at peak, with what it adds to its receiver. It needs Linux.
//
//	tidewater dev --dir /dev/shm/filter --cores 1 --receivers 1 &
//	go run ./bench/filter -dir /dev/shm/filter
package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/dispatch"
)

const commandsPerSecond = 40_000

type node struct {
	PID  int
	API  string
	Argv []string
}

type command struct {
	key  string
	data []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	dir := flag.String("dir", "", "the folder of a running cluster with one core and one receiver")
	each := flag.Duration("each", 5*time.Second, "how long each reader is timed")
	rounds := flag.Int("rounds", 3, "how often")
	flag.Parse()
	var nodes []node
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(*dir, "nodes.json"))), &nodes))
	core, receiver := nodes[0], nodes[1]
	commands, prefix := generate()
	var last atomic.Uint64
	credentials := filepath.Join(*dir, "credentials", "client.pem")
	go load(credentials, core, commands, &last)
	time.Sleep(*each)
	for range *rounds {
		for _, reader := range []string{"--count=0", "--key=" + prefix, "in JSON", "--key="} {
			tail := exec.Command(receiver.Argv[0], "tail", "--dir", *dir, "--from", fmt.Sprint(last.Load()), reader)
			if reader == "in JSON" {
				tail = curl(credentials, receiver, last.Load(), prefix)
			}
			must(0, tail.Start())
			time.Sleep(time.Second)
			first, receiverBefore, tailBefore := last.Load(), used(receiver.PID), used(tail.Process.Pid)
			time.Sleep(*each)
			fmt.Printf("tail %-28s %6.0f commands/s; processors: receiver %.4f, reader %.4f\n", reader,
				float64(last.Load()-first)/each.Seconds(), (used(receiver.PID)-receiverBefore)/each.Seconds(),
				(used(tail.Process.Pid)-tailBefore)/each.Seconds())
			_, _ = tail.Process.Kill(), tail.Wait() // it may have ended
		}
	}
}

// curl returns a reader that streams JSON.
func curl(credentials string, receiver node, from uint64, prefix string) *exec.Cmd {
	request := fmt.Sprintf(`{"fromIndex":%d,"keys":[%q]}`, from, prefix)
	reader := exec.Command("curl", "-sN", "--cert", credentials, "--cacert", credentials, "--data-binary", "@-",
		"-H", "content-type: application/connect+json", receiver.API+"/tidewater.v1.SubscribeService/Subscribe")
	reader.Stdin = strings.NewReader(string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request)))) + request)
	return reader
}

// generate returns two seconds of commands, and the prefix of a depot that gets 0.04% of them.
func generate() (commands []command, prefix string) {
	generator, counts := dispatch.New(1, dispatch.Typical), map[string]int{}
	for range 2 * commandsPerSecond {
		data := slices.Clone(generator.Next())
		var fields struct{ Region, Depot, Route string }
		must(0, json.Unmarshal(data, &fields))
		prefix = fields.Region + "/" + fields.Depot + "/"
		counts[prefix]++
		commands = append(commands, command{prefix + fields.Route, data})
	}
	prefixes := slices.Sorted(maps.Keys(counts))
	return commands, prefixes[slices.IndexFunc(prefixes, func(p string) bool { return counts[p] == len(commands)/2500 })]
}

func load(credentials string, core node, commands []command, last *atomic.Uint64) {
	ctx := context.Background()
	client := must(tidewater.Dial(ctx, credentials, []string{strings.TrimPrefix(core.API, "https://")}))
	done := func(r tidewater.Result) { last.Store(must(r.Index, r.Err)) }
	for sent, began := 0, time.Now(); ; time.Sleep(time.Millisecond) {
		for due := int(time.Since(began).Seconds() * commandsPerSecond); sent < due; sent++ {
			c := commands[sent%len(commands)]
			must(0, client.SendKeyed(ctx, c.key, c.data, done))
		}
	}
}

// used returns the seconds for which a process's threads have run.
func used(pid int) (seconds float64) {
	for _, thread := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		var nanos float64
		must(fmt.Sscan(string(must(os.ReadFile(thread))), &nanos))
		seconds += nanos / 1e9
	}
	return seconds
}
