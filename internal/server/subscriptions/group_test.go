package subscriptions_test

import (
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestNoPageOrResponseEndsWithinAGroup(t *testing.T) {
	const groupSize, last = 7, 4200
	hidesEnds := func(index uint64) bool { return index%groupSize > 1 }
	for name, reader := range map[string]struct {
		keys    []string
		selects func(uint64) bool
		option  connect.ClientOption
	}{
		"all":       {nil, func(uint64) bool { return true }, connect.WithGRPC()},
		"some keys": {[]string{"middle"}, hidesEnds, connect.WithProtoJSON()},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			d := newDepot(t)
			d.Key, d.GroupSize = "any", groupSize
			d.KeyOf = func(index uint64) string { return map[bool]string{true: "middle", false: "end"}[hidesEnds(index)] }
			for range 2 {
				d.Commit(make([][]byte, last/2)...)
			}
			d.start()
			// after checks the commands from an index on, and returns the index to go on from.
			after := func(from uint64, commands []*v1.Command, next uint64) uint64 {
				if next == 0 && len(commands) > 0 {
					next = commands[len(commands)-1].GetIndex() + 1
				}
				if next = max(next, from); next%groupSize != 1 {
					t.Fatalf("from %d on it ends before %d", from, next)
				}
				for index := from; index < next; index++ {
					if !reader.selects(index) {
						continue
					}
					end := (index + groupSize - 1) / groupSize * groupSize
					if len(commands) == 0 || commands[0].GetIndex() != index || commands[0].GetGroupEnd() != end {
						t.Fatalf("wanted index %d of the group up to %d, got %.1v", index, end, commands)
					}
					commands = commands[1:]
				}
				return next
			}

			api := d.caller(reader.option)
			for from, limit := uint64(1), uint32(0); from <= last; limit = (limit + 1) % 12 {
				page, err := api.Read(t.Context(), connect.NewRequest(&v1.ReadRequest{FromIndex: from, Limit: limit, Keys: reader.keys}))
				if err != nil || limit > 0 && len(page.Msg.GetCommands()) >= int(limit)+groupSize {
					t.Fatalf("a page of %d: %v, %v", limit, page, err)
				}
				from = after(from, page.Msg.GetCommands(), page.Msg.GetNextIndex())
			}
			call := d.subscribe(&v1.SubscribeRequest{Keys: reader.keys}, reader.option)
			for from := uint64(1); from <= last; {
				if !call.Receive() {
					t.Fatal(call.Err())
				}
				from = after(from, call.Msg().GetCommands(), call.Msg().GetNextIndex())
			}
		})
	}
}
