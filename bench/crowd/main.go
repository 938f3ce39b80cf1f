// Command crowd runs many Go clients against real cores, on Linux. They all dial at once, while a client that was there
// before times its commits. Then they submit, a few far more than the rest, and the leader is killed halfway.
// At the end the stream must hold each acknowledged command once, at its index and in its client's order.
//
// The clients need many ports, so give it a network namespace:
//
//	go build -o /tmp/crowd/ ./cmd/tidewater ./bench/crowd ./bench/crowd/site
//	unshare -rn sh -c 'ip link set lo up; /tmp/crowd/crowd --program /tmp/crowd/tidewater --site /tmp/crowd/site'
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater"
)

type rig struct {
	Program  string        `help:"The tidewater program that runs the cores." required:"" type:"existingfile"`
	Site     string        `help:"The program that runs the clients, built from bench/crowd/site." required:"" type:"existingfile"`
	Cores    int           `help:"How many cores there are." default:"7"`
	CoresOn  string        `help:"The cores' processors, as taskset names them. Keep this command off them." default:"0,1"`
	Clients  int           `help:"How many dial." default:"10000"`
	Rate     int           `help:"The commands a second of all clients." default:"4000"`
	Duration time.Duration `help:"How long they submit. With 0 they only dial." default:"20s"`
}

func main() {
	var r rig
	kong.Parse(&r).FatalIfErrorf(r.run(context.Background()))
}

func (r *rig) run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "crowd")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	cores, err := r.startCores(ctx, dir)
	if err != nil {
		return err
	}
	defer cores.Stop()
	ctx, endSites := context.WithCancel(ctx)
	defer endSites()
	sites, err := r.dial(ctx, cores)
	if err != nil || r.Duration == 0 {
		return err
	}
	commands, err := r.load(ctx, cores, sites)
	if err != nil {
		return err
	}
	return check(ctx, cores, commands)
}

// dial lets the crowd in, and tells what that does to a client and to an operator.
func (r *rig) dial(ctx context.Context, cores *cores) ([]*site, error) {
	resident, err := tidewater.Dial(ctx, cores.clientCredentials(), cores.addresses())
	if err != nil {
		return nil, err
	}
	defer resident.Close()
	commit := func() error {
		_, err := resident.Submit(ctx, nil)
		return err
	}
	calm := repeat(10*time.Millisecond, commit)
	time.Sleep(2 * time.Second)
	fmt.Println("commits before the crowd:", calm())

	commits := repeat(10*time.Millisecond, commit)
	statuses := repeat(200*time.Millisecond, func() error { return cores.askAll(ctx) })
	began, before := time.Now(), cores.processorTime()
	sites, err := r.startSites(ctx, cores)
	fmt.Printf("%d clients dial for %.1f s, which takes the cores %.1f s of processor time\n",
		r.Clients, time.Since(began).Seconds(), (cores.processorTime() - before).Seconds())
	fmt.Println("commits meanwhile:", commits())
	fmt.Println("an operator's calls to all cores meanwhile:", statuses())
	return sites, err
}

// load has the crowd submit through the leader's crash.
func (r *rig) load(ctx context.Context, cores *cores, sites []*site) ([]command, error) {
	for _, s := range sites {
		s.begin()
	}
	before := cores.processorTime()
	time.Sleep(r.Duration / 2)
	sockets, mostBytes := cores.footprint()
	fmt.Printf("under load the cores take %.2f processors, have %d sockets, and one has had %d MiB\n",
		(cores.processorTime()-before).Seconds()/(r.Duration/2).Seconds(), sockets, mostBytes>>20)
	err := cores.killLeader(ctx)
	if err != nil {
		return nil, err
	}
	var all []command
	for _, s := range sites {
		commands, err := s.finish()
		if err != nil {
			return nil, err
		}
		all = append(all, commands...)
	}
	var calm, crash waits
	for _, c := range all {
		if c.due < r.Duration/2-time.Second {
			calm = append(calm, c.wait)
		} else {
			crash = append(crash, c.wait)
		}
	}
	fmt.Println("commits before the crash:", calm)
	fmt.Println("commits through and after it:", crash)
	return all, nil
}

type waits []time.Duration

func (w waits) String() string {
	if len(w) == 0 {
		return "none"
	}
	slices.Sort(w)
	return fmt.Sprintf("%d, p50 %d ms, p99 %d ms, worst %d ms",
		len(w), w[len(w)/2].Milliseconds(), w[len(w)*99/100].Milliseconds(), w[len(w)-1].Milliseconds())
}

// repeat times a call again and again, until it is asked for the result.
func repeat(pause time.Duration, call func() error) (result func() string) {
	summary := make(chan string)
	stop := make(chan struct{})
	go func() {
		var took waits
		failed := 0
		for {
			began := time.Now()
			if call() != nil {
				failed++
			}
			took = append(took, time.Since(began))
			select {
			case <-stop:
				summary <- fmt.Sprintf("%v, %d failed", took, failed)
				return
			case <-time.After(pause):
			}
		}
	}()
	return func() string {
		close(stop)
		return <-summary
	}
}
