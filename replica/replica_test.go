package replica_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/replica"
)

// counter's verdict on a command is its bytes and its place among those applied.
type counter struct{ Count uint64 }

func (c *counter) Apply(command tidewater.Command) string {
	c.Count++
	return fmt.Sprintf("%s is number %d", command.Data, c.Count)
}

func (c *counter) Snapshot(w io.Writer) error { return json.NewEncoder(w).Encode(c) }
func (c *counter) Restore(r io.Reader) error  { return json.NewDecoder(r).Decode(c) }

func start(t testing.TB, state replica.State[string], config replica.Config) *replica.Replica[string] {
	t.Helper()
	r, err := replica.Start(state, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

func TestEachSubmitGetsItsOwnVerdict(t *testing.T) {
	virtual.Test(t, testEachSubmitGetsItsOwnVerdict)
}

func testEachSubmitGetsItsOwnVerdict(t *testing.T) {
	cluster := coretest.Start(t)
	var callers sync.WaitGroup
	for range 2 {
		client := cluster.Client()
		r := start(t, new(counter), replica.Config{Source: cluster.Subscriber(), Client: client})
		for caller := range 8 {
			callers.Go(func() {
				for i := range 30 {
					// Commands that bypass the replica, and calls that are given up, lie in between.
					_ = client.Send(t.Context(), []byte("bypass"), nil)
					brief, cancel := context.WithTimeout(t.Context(), 100*time.Microsecond)
					_, _ = r.Submit(brief, []byte("impatient"))
					cancel()

					data := fmt.Sprint(client.ID(), caller, i)
					got, err := r.Submit(t.Context(), []byte(data))
					if want := fmt.Sprint(data, " is number ", got.Index); err != nil || got.Verdict != want || got.Time.IsZero() {
						t.Errorf("got %+v, %v; want %q", got, err, want)
					}
				}
			})
		}
	}
	callers.Wait()
}

func TestSubmitSaysWhatIsKnownWithoutAVerdict(t *testing.T) {
	virtual.Test(t, testSubmitSaysWhatIsKnownWithoutAVerdict)
}

func testSubmitSaysWhatIsKnownWithoutAVerdict(t *testing.T) {
	cluster := coretest.Start(t)
	client := cluster.Client()
	r := start(t, new(counter), replica.Config{Source: cluster.Subscriber(), Client: client, From: tidewater.From(1000)})
	if _, err := r.Submit(t.Context(), make([]byte, tidewater.MaxCommandBytes+1)); !errors.Is(err, tidewater.ErrRefused) {
		t.Errorf("too large a command: %v", err)
	}
	other := cluster.Subscriber()
	go func() {
		for _, err := range other.Subscribe(t.Context(), tidewater.From(1)) {
			if err == nil {
				break
			}
		}
		r.Close()
	}()
	if _, err := r.Submit(t.Context(), nil); !errors.Is(err, tidewater.ErrUnknown) || !errors.Is(err, replica.ErrClosed) {
		t.Errorf("a command that is committed, and not applied: %v", err)
	}
	if _, err := r.Submit(t.Context(), nil); !errors.Is(err, tidewater.ErrRefused) {
		t.Errorf("after Close: %v", err)
	}
	if err := r.Read(t.Context(), func(replica.Progress) { t.Error("a closed replica is read") }); !errors.Is(err, replica.ErrClosed) {
		t.Errorf("a read after Close: %v", err)
	}

	ahead := start(t, new(counter), replica.Config{Source: cluster.Subscriber(), Client: client, From: tidewater.From(3)})
	if got, err := ahead.Submit(t.Context(), nil); !errors.Is(err, tidewater.ErrUnknown) || got.Index != 2 {
		t.Errorf("a command that the replica has gone past: %+v, %v", got, err)
	}
}

func TestTimeAdvancesInAnIdleStream(t *testing.T) {
	virtual.Test(t, testTimeAdvancesInAnIdleStream)
}

func testTimeAdvancesInAnIdleStream(t *testing.T) {
	cluster := coretest.Start(t)
	receiver, err := tidewater.StartReceiver(t.Context(), cluster.ReceiverConfig("depot"), coretest.ReceiverOn(cluster.Network))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	embedded := start(t, new(counter), replica.Config{Source: receiver, Client: cluster.Client()})
	remote := start(t, new(counter), replica.Config{Source: cluster.Subscriber()})
	first, err := embedded.Submit(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	var seen replica.Progress
	for _, r := range []*replica.Replica[string]{embedded, remote} {
		err := r.Await(t.Context(), func(p replica.Progress) bool {
			seen = p
			return min(p.Time.Sub(first.Time), p.LeaseTime.Sub(first.LeaseTime)) > time.Second/2
		})
		if err != nil || seen.Next.Index != 2 {
			t.Fatalf("%+v, %v", seen, err)
		}
	}
	if second, err := embedded.Submit(t.Context(), nil); err != nil || second.Time.Before(seen.Time) || second.LeaseTime.Before(seen.LeaseTime) {
		t.Errorf("%+v, %v comes after %+v", second, err, seen)
	}
}

func TestAConfigThatCannotWorkIsRefused(t *testing.T) {
	for _, config := range []replica.Config{{}, {Source: tidewater.Reader{}, PublishEvery: time.Minute}, {Source: tidewater.Reader{}, PublishEvery: -1}} {
		if _, err := replica.Start(new(counter), config); err == nil {
			t.Errorf("%+v is taken", config)
		}
	}
}

func BenchmarkSubmit(b *testing.B) {
	for _, callers := range []int{1, 1000} {
		b.Run(strconv.Itoa(callers), func(b *testing.B) {
			cluster := coretest.Start(b)
			r := start(b, new(counter), replica.Config{Source: cluster.Subscriber(), Client: cluster.Client()})
			coretest.Share(b, callers, func(int) error {
				_, err := r.Submit(b.Context(), []byte("count"))
				return err
			})
		})
	}
}

func TestAFailedSubmitStopsASessionUnlessItIsALeaseRequest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		client, err := tidewater.Dial(t.Context(), cluster.File(identity.Client, "app"), cluster.Addresses,
			coretest.ClientOn(cluster.Network), tidewater.Session("billing", 0))
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		r := start(t, new(counter), replica.Config{Source: cluster.Subscriber(), Client: client, From: tidewater.From(1000)})
		ended, end := context.WithCancel(t.Context())
		end()
		_, _ = r.SubmitKeyed(ended, "tidewater/lease/dock", nil)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, first := r.Submit(brief, nil)
		_, retry := client.Submit(t.Context(), nil)
		if !errors.Is(first, tidewater.ErrUnknown) || !errors.Is(retry, tidewater.ErrSequenceGap) {
			t.Errorf("the command ended with %v, and its retry with %v", first, retry)
		}
	})
}
