package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
	"tidewater.example/tidewater/lease"
)

// The client east may submit only under eastKeys.
const east, eastKeys = "east", "east/"

// labelled returns a command's content. Most are the operator's and have no key, and the table checks those of leases.
func labelled(sender, key string, data []byte) history.Content {
	content := history.ContentOf(data)
	if (sender == "operator" || sender == "") && (key == "" || strings.HasPrefix(key, lease.KeyPrefix)) {
		return content
	}
	return content.Under(sender, key)
}

func (c jsonCommand) delivery() history.Delivery {
	return deliveryOf(tidewater.Command{Index: c.Index, Client: c.Client, Seq: c.Seq, Sender: c.Sender, Key: []byte(c.Key), Data: c.Data,
		Time: c.Time, LeaseTime: time.UnixMicro(c.LeaseTimeUs), GroupEnd: c.GroupEnd})
}

// beginKeyed draws a command of east's. Some are large and compress well, and some are forbidden.
func (w *workload) beginKeyed(random *rand.Rand, site string) (history.Attempt, []byte) {
	c := w.newCommand(random, distinctSize)
	data := c.bytes()
	if random.IntN(20) == 0 && len(data) < 1000 {
		data = append(data, make([]byte, 60_000)...)
	}
	a := begin(site, c.number, data)
	a.Key = fmt.Sprintf("%s%d/gate-%d", eastKeys, random.IntN(12), random.IntN(100))
	if random.IntN(5) == 0 {
		a.Key, a.Forbidden = pick(random, []string{"", east, "west/1/gate-1", lease.Key("north")}), true
	}
	a.Content = labelled(east, a.Key, data)
	return a, data
}

func (w *workload) submitKeyed(random *rand.Rand) {
	site := pick(random, sites)
	client := w.dialAs(w.limited, site)
	if client == nil {
		return
	}
	defer client.Close()
	for w.pace(upTo(random, 40*time.Millisecond)) {
		a, data := w.beginKeyed(random, site)
		end := func(r tidewater.Result) { w.endWith(a, client.ID(), r) }
		if err := client.SendKeyed(w.ctx, a.Key, data, end); err != nil {
			end(tidewater.Result{Err: err})
		}
	}
	_ = client.Flush(w.ctx) // it fails only if the run is given up
}

// submitKeyedInJSON leaves it to the cores to refuse a key.
func (w *workload) submitKeyedInJSON(random *rand.Rand) {
	api, err := newJSONAPI(w.target, w.limited)
	if err != nil {
		w.trouble("%v", err)
		return
	}
	defer api.client.CloseIdleConnections()
	for w.pace(upTo(random, 100*time.Millisecond)) {
		a, data := w.beginKeyed(random, outside)
		a.Core, a.Outcome = pick(random, w.cores), history.Unknown
		var answer jsonCommand
		switch api.call(w.ctx, time.Second, a.Core, "SubmitService/Submit", jsonCommand{Key: a.Key, Data: data}, &answer) {
		case "":
			a.Outcome, a.Index, a.Name = history.Committed, answer.Index, history.Name{Client: answer.Client, Seq: answer.Seq}
		case "permission_denied":
			a.Outcome = history.Refused
			if !a.Forbidden {
				w.trouble("%s refused the key %q", a.Core, a.Key)
			}
		}
		w.end(a)
	}
}

// selectKeys reads some keys for a while, from a recent index, in Go or in JSON.
func (w *workload) selectKeys(random *rand.Rand) {
	var seen history.Time // the time of some command
	for sleep(w.offering, 100*time.Millisecond) {
		s := history.Selection{From: max(w.highest.Load(), w.kept) + 1}
		s.From -= random.Uint64N(min(s.From, 500))
		s.Prefixes = []string{fmt.Sprint(eastKeys, random.IntN(3)), fmt.Sprintf("%s%d/gate-1", eastKeys, random.IntN(12))}
		s.Prefixes = append(s.Prefixes, fmt.Sprintf("%s%d/%d", hotKeys, random.IntN(2*regions), random.IntN(keysPerRegion)))
		ctx, cancel := context.WithTimeout(w.offering, upTo(random, 4*time.Second))
		switch random.IntN(3) {
		case 0:
			w.selectInJSON(ctx, random, &s)
		case 1:
			s.Since = seen
			fallthrough
		default:
			w.selectInGo(ctx, random, &s)
		}
		cancel()
		if len(s.Deliveries) > 0 {
			seen = s.Deliveries[0].Stamp
		}
		if s.Next > 0 {
			w.write(func(h *history.History) { h.Selections = append(h.Selections, s) })
		}
	}
}

func (w *workload) selectInGo(ctx context.Context, random *rand.Rand, s *history.Selection) {
	nodes := shuffled(random, w.nodes())
	s.Reader = "a subscriber at " + nodes[0]
	subscriber, err := w.subscribe(pick(random, sites), nodes)
	if err == nil {
		err = w.selectFrom(ctx, subscriber.Reader, s)
		_ = subscriber.Close()
	}
	// Other readers check that these two are true.
	_, trimmed := errors.AsType[*tidewater.TrimmedError](err)
	_, renamed := errors.AsType[*tidewater.EpochError](err)
	if !trimmed && !renamed && ctx.Err() == nil {
		w.trouble("%s, of %q: %v", s.Reader, s.Prefixes, err)
	}
}

func (w *workload) selectFrom(ctx context.Context, reader tidewater.Reader, s *history.Selection) error {
	if s.Since != 0 {
		from, err := reader.Locate(ctx, time.Unix(0, int64(s.Since)))
		if err != nil {
			return err
		}
		s.From = from.Index
	}
	for update, err := range reader.Keys(s.Prefixes...).SubscribeUpdates(ctx, tidewater.From(s.From)) {
		if err != nil {
			return err
		}
		for _, c := range update.Commands {
			s.Deliveries = append(s.Deliveries, deliveryOf(c))
		}
		s.Next = update.Next.Index
		if s.Next > s.From {
			w.notePageEnd(s.Reader, s.Next-1, update.Next.Epoch)
		}
	}
	return errors.New("the subscription ended without an error")
}

// selectInJSON asks another node for each page.
func (w *workload) selectInJSON(ctx context.Context, random *rand.Rand, s *history.Selection) {
	s.Reader, s.Next = "a JSON reader", s.From
	for sleep(ctx, 20*time.Millisecond) {
		var page struct {
			NextIndex, Epoch uint64 `json:",string"`
			Commands         []jsonCommand
		}
		request := map[string]any{"fromIndex": s.Next, "keys": s.Prefixes, "limit": 1 + random.IntN(5)}
		if w.api.call(ctx, 3*time.Second, pick(random, w.nodes()), "SubscribeService/Read", request, &page) != "" {
			continue
		}
		for _, c := range page.Commands {
			s.Deliveries = append(s.Deliveries, c.delivery())
		}
		if s.Next = page.NextIndex; s.Next > s.From {
			w.notePageEnd(s.Reader, s.Next-1, page.Epoch)
		}
	}
}
