package control

import "testing"

func TestAChildThatTakesNothingHoldsUpNobody(t *testing.T) {
	var n Node
	stuck, brisk := make(chan *block, 2), make(chan *block, 2)
	n.queues[0] = []chan *block{stuck, brisk}
	for number := range uint64(10) {
		b := newBlock()
		b.resize(commandsAt)
		b.seal(number*Lanes, number)
		n.pass(b)
		got := <-brisk
		if got.first() != number {
			t.Fatalf("got block %d in place of %d", got.first(), number)
		}
		got.release()
	}
	// What it did get has no hole, even once there is room again.
	if first := <-stuck; first.first() != 0 || n.queues[0][0] != nil {
		t.Errorf("the slow child has block %d first, and is still fed: %v", first.first(), n.queues[0][0] != nil)
	}
}
