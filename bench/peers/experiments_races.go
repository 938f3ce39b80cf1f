package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"
)

// contested is an experiment whose work takes so many loads of one length.
func contested(e experiment, loads int, length time.Duration, work func(context.Context, *contest) ([]string, error)) experiment {
	e.run = func(ctx context.Context, s system, dir string) ([]string, error) {
		return compete(ctx, s, dir, 2*time.Duration(loads)*length, work)
	}
	return e
}

func conditions(length time.Duration) experiment {
	e := experiment{
		name: "conditions", title: "Conditional commits/s (and the share that lost), by what the condition stands on and by callers",
		systems: []system{etcdDefault, etcdLeader, tidewaterSystem},
		columns: []string{"a Get, 64", "a Get, 1024", "a cache, 64", "a cache, 1024", "a cache, 4096"},
	}
	return contested(e, len(e.columns), length, func(ctx context.Context, c *contest) (row []string, err error) {
		for _, load := range []struct {
			habit
			callers int
		}{{getAndSwap, 64}, {getAndSwap, 1024}, {swapOnly, 64}, {swapOnly, 1024}, {swapOnly, 4096}} {
			t, err := c.load(ctx, load.callers, load.habit, length)
			if err == nil {
				err = c.drain(ctx)
			}
			if err != nil {
				return nil, err
			}
			row = append(row, t.commits())
		}
		return row, nil
	})
}

func gets(length time.Duration) experiment {
	e := experiment{
		name: "get", title: "A current Get, in ms (p50 / p99) and a second, by callers",
		systems: []system{etcdDefault, etcdLeader, tidewaterSystem},
		columns: []string{"1", "64", "64, Gets/s", "1, beside 8 writers", "64, beside 8 writers", "the same, Gets/s"},
	}
	return contested(e, 5, length, func(ctx context.Context, c *contest) (row []string, err error) {
		if _, err := c.load(ctx, 1024, getAndSwap, length); err != nil { // Most reads are then of a key that exists.
			return nil, err
		}
		for _, writers := range []int{0, 8} {
			for _, readers := range []int{1, 64} {
				if err := c.drain(ctx); err != nil {
					return nil, err
				}
				var both errgroup.Group
				var t tally
				both.Go(func() (err error) { _, err = c.load(ctx, writers, swapOnly, length); return err })
				both.Go(func() (err error) { t, err = c.load(ctx, readers, getOnly, length); return err })
				if err := both.Wait(); err != nil {
					return nil, err
				}
				if row = append(row, t.quantiles()); readers > 1 {
					row = append(row, t.rate())
				}
			}
		}
		return row, nil
	})
}

// nodeTarget tells the program in node/ what to call.
type nodeTarget struct {
	// Client is "tidewater", "etcd3" or "etcd-json".
	Client      string   `json:"client"`
	URLs        []string `json:"urls"`
	Credentials string   `json:"credentials"`
}

// A nodeStore can be called from Node.
type nodeStore interface{ fromNode() nodeTarget }

func fromNode(length time.Duration) experiment {
	e := experiment{
		name: "node", title: "A current Get and a conditional write, from one Node process with 64 callers",
		systems: []system{etcdDefault, etcdLeader, etcdJSON, tidewaterSystem},
		columns: []string{"commits/s (lost)", "both calls in ms, p50 / p99", "Node's processors"},
		prepare: []string{"npm", "ci", "--prefix", "node", "--omit", "dev", "--ignore-scripts"},
	}
	return contested(e, 1, length, func(ctx context.Context, c *contest) ([]string, error) {
		// Its calls get the numbers up to 1<<40.
		work, err := json.Marshal(map[string]any{
			"target": c.store.(nodeStore).fromNode(), "callers": clients, "ms": length.Milliseconds(), "firstNumber": c.numbers.Swap(1<<40) + 1,
			"prefix": routePrefix, "routes": routes, "valueBytes": commandBytes,
		})
		if err != nil {
			return nil, err
		}
		node := exec.CommandContext(ctx, "node", "node/race.mjs", string(work))
		node.Stderr = os.Stderr
		out, err := node.Output()
		var calls []call
		if err == nil {
			err = json.Unmarshal(out, &calls)
		}
		if err != nil {
			return nil, fmt.Errorf("node: %w", err)
		}
		c.keep(calls) // They have a clock of their own, and so keys of their own.
		t, used := count(calls, 0, length), node.ProcessState.UserTime()+node.ProcessState.SystemTime()
		return []string{t.commits(), t.quantiles(), fmt.Sprintf("%.2f", used.Seconds()/length.Seconds())}, nil
	})
}
