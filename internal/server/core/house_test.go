package core

import (
	"testing"
	"time"
)

// lowFor returns how long a disk counts as low after a burst of 100 MiB that leaves so much free, up to an hour.
func lowFor(free int64) (lasted time.Duration) {
	last := space{used: 1, free: free + 100<<20}
	for ; lasted < time.Hour; lasted += houseEvery {
		disk := space{used: 1 + 100<<20, free: free}
		if disk.judge(last, houseEvery, 0); !disk.low {
			break
		}
		last = disk
	}
	return lasted
}

func TestABurstDoesNotLeaveADiskWithRoomLowForGood(t *testing.T) {
	if lasted := lowFor(1 << 30); lasted < reserveFor || lasted > time.Minute {
		t.Errorf("with twice the reserve free, it is low for %v", lasted)
	}
	if lasted := lowFor(reserveBytes - 1); lasted < time.Hour {
		t.Errorf("with less than the reserve free, it is low for only %v", lasted)
	}
}

func TestADiskIsLowOnlyBelowTheReserveThatItShowsAndNotForLongAfterAnyBurst(t *testing.T) {
	const burst, free = 4 << 30, reserveBytes + 1
	last := space{used: 1, free: free + burst}
	for lasted := time.Duration(0); lasted < time.Minute; lasted += houseEvery {
		disk := space{used: 1 + burst, free: free}
		if disk.judge(last, houseEvery, 0); disk.low != (disk.free < disk.reserve) || disk.low && lasted > 10*time.Second {
			t.Fatalf("%v after the burst, the disk is %+v", lasted, disk)
		}
		last = disk
	}
}
