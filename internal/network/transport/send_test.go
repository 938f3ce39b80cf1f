package transport

import "testing"

func TestWhatIsSentUnderACorkLeavesAfterIt(t *testing.T) {
	from, to := pair(t, nil)
	for round := range byte(100) {
		from.Cork()
		from.Send([]byte{round})
		from.Uncork()
		frame, err := to.Receive(nil)
		check(t, err)
		if len(frame) != 1 || frame[0] != round {
			t.Fatalf("round %d brought %v", round, frame)
		}
	}
}
