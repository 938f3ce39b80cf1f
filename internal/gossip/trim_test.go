package gossip_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

func TestATrimUpToTheHeadStrandsNobodyWhoHasEveryBlock(t *testing.T) {
	for kept := range uint64(gossip.Lanes) {
		t.Run(fmt.Sprint(kept, " blocks kept"), func(t *testing.T) {
			r := newRig(t, 3)
			for _, n := range r.receivers() {
				n.open(1, 1)
			}
			r.publish(12)
			r.run(5 * time.Second) // memory holds none of them any more
			r.trim(13 - kept)
			r.run(time.Second)
			r.publishEvery(8, 200*time.Millisecond)
			for _, n := range r.receivers() {
				n.expect(1, 1, 20)
			}
		})
	}
}

func TestAReaderThatMissedOnlyEmptyBlocksGoesOnAfterTheirTrim(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.empty = []uint64{11, 12, 13, 14, 15, 16} })
	n := r.nodes[1]
	reader := n.open(1, 1)
	r.publish(10)
	n.gone = true
	r.publish(6)
	r.run(10 * time.Second)
	r.trim(17)
	n.gone = false
	r.publishEvery(15, 200*time.Millisecond)
	if len(reader.numbers) != 25 || reader.numbers[10] != 17 || reader.err != nil {
		t.Errorf("the reader got the blocks %v and %v", reader.numbers, reader.err)
	}
}

// A core that has trimmed the blocks before one cannot say that they had no piece in its lane.
func TestABlockThatWasCutAfterATrimServesALaneFromBeforeIt(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.open(1, 1)
	r.publish(8)
	r.source.gone = true
	relay, blocks := r.addPuppet(n), []gossip.Block{r.block(9), r.block(10)}
	r.archive.First = 11
	for number := range uint64(10) {
		blocks = append(blocks, r.block(11+number))
	}
	blocks[0], blocks[2] = blocks[2], blocks[0]
	for _, block := range blocks {
		for _, piece := range block {
			relay.push(0, piece)
		}
		r.run(blockGap)
	}
	r.archive.Last, r.source.gone = 20, false
	r.trim(11)
	r.publish(20)
	r.run(stream.DeliveryDeadline)
	n.expect(1, 1, 40)
}
