package quorum

import (
	"math/bits"
	"testing"
)

func TestAMajorityIsTheLeastSizeAtWhichAllSetsMeet(t *testing.T) {
	allMeet := func(members, size int) bool {
		for a := range uint(1) << members {
			for b := range uint(1) << members {
				if bits.OnesCount(a) == size && bits.OnesCount(b) == size && a&b == 0 {
					return false
				}
			}
		}
		return true
	}
	for members := 1; members <= 8; members++ {
		size := Majority(members)
		if size > members || !allMeet(members, size) || allMeet(members, size-1) {
			t.Errorf("a majority of %d is not %d", members, size)
		}
	}
}
