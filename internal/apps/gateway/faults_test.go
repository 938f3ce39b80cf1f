package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// ending is what a caller was told of a command. With neither an index nor a refusal, it is unknown.
type ending struct {
	index   uint64
	refused bool
}

func isRefusal(err error) bool {
	e, coded := errors.AsType[*connect.Error](err)
	return coded && connect.IsWireError(err) && (e.Code() == connect.CodeAborted || len(e.Details()) > 0)
}

// A caller with an id gives the number of a refused command to other bytes, and sends an unknown one again, to either receiver.
func TestEveryEndThatACallerIsToldHoldsWhileLinesFail(t *testing.T) {
	long.Test(t)
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		west, file, lines := c.file("west"), c.file("app"), append([]*line{c.line(), c.line()}, c.lines...)
		apps := []app{
			c.app(file, c.depot("one", west, dialOnly{lines[0]}).Addr()), c.app(file, c.depot("two", west, dialOnly{lines[1]}).Addr()),
		}
		ids := []uint64{0, 0, 0, 0, 0, 0, apps[0].register(), apps[0].register(), apps[1].register(), apps[1].register()}
		load, stop := context.WithCancel(t.Context())
		told := make([]map[string]ending, len(ids))
		var callers sync.WaitGroup
		for i, id := range ids {
			told[i] = map[string]ending{}
			callers.Go(func() { submitAtRandom(load, t, apps, fmt.Sprint(i), id, told[i]) })
		}
		for range 30 {
			l := lines[rand.N(len(lines))]
			[]func(){l.in.Shut, l.out.Shut, l.hang}[rand.N(3)]()
			time.AfterFunc(rand.N(5*time.Second), l.resume)
			time.Sleep(rand.N(2 * time.Second))
		}
		stop()
		callers.Wait()
		time.Sleep(15 * time.Second)
		indexes, counts := map[string]uint64{}, map[string]int{}
		for i, command := range c.delivered() {
			data := strings.Fields(command)[1]
			if indexes[data] != 0 {
				t.Errorf("%s is delivered twice", data)
			}
			indexes[data] = uint64(i + 1)
		}
		for _, ends := range told {
			for data, end := range ends {
				if (end.refused || end.index != 0) && indexes[data] != end.index {
					t.Errorf("of %s the caller was told %+v, but its index is %d", data, end, indexes[data])
				}
				counts[fmt.Sprintf("committed %v, refused %v", end.index != 0, end.refused)]++
			}
		}
		t.Log(counts)
	})
}

func submitAtRandom(load context.Context, t *testing.T, apps []app, name string, id uint64, told map[string]ending) {
	var r *v1.SubmitRequest
	var data string
	for seq, inDoubt := min(id, 1), false; load.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
		if !inDoubt {
			data = fmt.Sprint(name, "-", len(told))
			r = &v1.SubmitRequest{Client: id, Seq: seq, Data: []byte(data + strings.Repeat(" ", rand.N(10)/9*20_000))}
		}
		ctx, cancel := context.WithTimeout(t.Context(), rand.N(2*time.Second))
		response, err := apps[rand.N(len(apps))].Submit(ctx, connect.NewRequest(r))
		cancel()
		switch {
		case err == nil:
			told[data], seq, inDoubt = ending{index: response.Msg.GetIndex()}, seq+min(id, 1), false
		case connect.CodeOf(err) == connect.CodeAlreadyExists:
			t.Errorf("%s: %v", data, err)
			return
		case !inDoubt:
			told[data], inDoubt = ending{refused: isRefusal(err)}, id != 0 && !isRefusal(err)
		}
	}
}
