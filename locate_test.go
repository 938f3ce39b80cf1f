package tidewater_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestLocateFindsTheFirstCommandSinceATime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const last = 12
		d := startDepot(t)
		client := d.Client()
		for i := range last {
			noError(t, client.Send(t.Context(), nil, nil))
			time.Sleep(time.Duration(i%3) * 700 * time.Millisecond)
		}
		var times []time.Time
		for command, err := range d.readers["remote"].Subscribe(t.Context(), tidewater.From(1)) {
			noError(t, err)
			times = append(times, command.Time)
			if command.Index == last {
				break
			}
		}
		for _, at := range times {
			for _, since := range []time.Time{at, at.Add(1)} {
				earlier, _ := slices.BinarySearchFunc(times, since, time.Time.Compare)
				answer, err := d.json.Locate(t.Context(), connect.NewRequest(&v1.LocateRequest{Since: timestamppb.New(since)}))
				noError(t, err)
				for name, reader := range d.readers {
					got, err := reader.Locate(t.Context(), since)
					if want := uint64(earlier + 1); err != nil || got.Index != want || answer.Msg.GetIndex() != want {
						t.Errorf("%s: got %d and %v, and %v in JSON; want %d", name, got.Index, err, answer.Msg, want)
					}
				}
			}
		}
	})
}
