package stream_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func listCommands(block stream.Block) (list []string) {
	for index, c := range block.Commands {
		list = append(list, fmt.Sprintf("%d %d/%d %s %s=%s", index, c.Client, c.Seq, c.Sender, c.Key, c.Data))
	}
	return list
}

func TestCommandsHaveTheSenderBeforeThem(t *testing.T) {
	long := strings.Repeat("x", 200)
	body := stream.AppendSender(nil, 7, "east", []byte("for cores"))
	body = stream.AppendCommand(body, 127, []byte("depot/7"), []byte("close"))
	body = stream.AppendKind(body, 99, []byte("of a later format"))
	body = stream.AppendCommand(body, 128, nil, nil)
	body = stream.AppendSender(body, 8, "west", nil)
	body = stream.AppendCommand(body, 1, []byte(long), []byte(long))
	body = stream.AppendKind(body, stream.KindMetaChange, []byte("no command"))
	block := stream.Block{Header: stream.Header{Format: stream.Format5, Number: 1, FirstIndex: 4, Count: 3}, Body: body}

	want := []string{"4 7/127 east depot/7=close", "5 7/128 east =", "6 8/1 west " + long + "=" + long}
	if got := listCommands(block); !slices.Equal(got, want) || !block.WellFormed() {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestCommandsOfEarlierFormatsHaveNoSender(t *testing.T) {
	body := stream.AppendEntry(nil, stream.Entry{Client: 7, Seq: 1, Data: []byte("close")})
	body = stream.AppendEntry(body, stream.Entry{Seq: 99})
	block := stream.Block{Header: stream.Header{Number: 1, FirstIndex: 1, Count: 1}, Body: body}
	if got := listCommands(block); !slices.Equal(got, []string{"1 7/1  =close"}) {
		t.Errorf("got %q", got)
	}
}

func TestABlockThatLacksItsCommandIsMalformed(t *testing.T) {
	sender := slices.Clip(stream.AppendSender(nil, 7, "east", nil))
	whole := stream.AppendCommand(sender, 1, nil, []byte("close"))
	for name, body := range map[string][]byte{
		"no command":      sender,
		"no sender":       whole[len(sender):],
		"half a command":  whole[:len(whole)-1],
		"half a sender":   append(stream.AppendKind(nil, stream.KindSender, []byte{7, 9}), whole[len(sender):]...),
		"a long key":      stream.AppendCommand(sender, 1, make([]byte, stream.MaxKeyBytes+1), nil),
		"a large command": stream.AppendCommand(sender, 1, nil, make([]byte, stream.MaxCommandBytes+1)),
	} {
		block := stream.Block{Header: stream.Header{Format: stream.Format5, Number: 1, FirstIndex: 1, Count: 1}, Body: body}
		if block.WellFormed() {
			t.Errorf("a block with %s is well formed", name)
		}
	}
}

func BenchmarkCommands(b *testing.B) {
	const count = 4000
	block := stream.Block{Header: stream.Header{Format: stream.Format5, Number: 1, FirstIndex: 1, Count: count}}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		if i == 0 || random.IntN(2) == 0 {
			block.Body = stream.AppendSender(block.Body, 1<<50, "client-17", nil)
		}
		block.Body = stream.AppendCommand(block.Body, 1<<random.IntN(20), nil, make([]byte, 128))
	}
	for b.Loop() {
		if !block.WellFormed() {
			b.Fatal("malformed")
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/command")
}
