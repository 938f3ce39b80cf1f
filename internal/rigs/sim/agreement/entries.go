package agreement

import (
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// content tells a command from any other, also from one that another process sent under its name.
type content struct {
	name   commandName
	digest sequencer.Digest
}

func contentOf(c stream.Command) content {
	return content{commandName{c.Client, c.Seq}, sequencer.DigestOf(c.Key, c.Data)}
}

// eachCommandIn visits the commands of a batch.
func eachCommandIn(batch []byte, visit func(content)) {
	r := codec.NewReader(batch)
	stream.ReadBatchHead(r)
	entries := stream.Block{Header: stream.Header{Format: stream.Format5, Count: uint64(len(batch))}, Body: r.Rest()}
	for _, command := range entries.Commands {
		visit(contentOf(command))
	}
}
