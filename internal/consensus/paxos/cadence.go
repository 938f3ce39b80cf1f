package paxos

import "time"

// untilTick returns how long after last a recurring step is next due. Steps keep to the times that
// are multiples of every from phase, so that one that was late does not put off the others. The
// first tick after a step off those times is left out if it is very near.
func untilTick(last, every, phase time.Duration) time.Duration {
	if every <= 0 {
		return 0
	}
	wait := (phase - last) % every
	for wait <= every/4 {
		wait += every
	}
	return wait
}
