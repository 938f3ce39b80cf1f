package control

import (
	"encoding/binary"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
)

// A block ends at blockBytes, or blockTime after its first command, about as the
// product's do.
const (
	blockBytes    = 160 << 10
	blockTime     = 20 * time.Millisecond
	queuedBatches = 1024
)

// batch is one frame of commands from a client. It is answered with the index of its
// first command, when its block is signed.
type batch struct {
	*block
	from *transport.Conn
}

func (n *Node) takeCommands(client *transport.Conn) {
	for {
		b := newBlock()
		if _, err := client.Receive(b.resize); err != nil {
			return
		}
		b.holders.Store(1)
		n.batches <- batch{b, client}
	}
}

// sequence puts the batches in blocks, in the order in which they come.
func (n *Node) sequence() {
	type answer struct {
		to    *transport.Conn
		first uint64
	}
	var answers []answer
	var packer packer
	for number, next := uint64(0), uint64(1); ; number++ {
		b, first := newBlock(), next
		b.resize(commandsAt)
		var due <-chan time.Time
		for open := true; open && len(b.bytes) < blockBytes; {
			select {
			case <-due:
				open = false
			case in := <-n.batches:
				if due == nil {
					due = time.After(blockTime)
				}
				b.bytes, answers = append(b.bytes, in.bytes...), append(answers, answer{in.from, next})
				for range eachCommand(in.bytes) {
					next++
				}
				in.release()
			}
		}
		packer.pack(b)
		b.seal(number, first)
		n.pass(b)
		for _, a := range answers {
			a.to.Send(binary.LittleEndian.AppendUint64(nil, a.first))
		}
		answers = answers[:0]
	}
}
