// Package hugepages moves the memory that a process has filled to huge pages. A receiver touches a little of much
// memory for each piece, and each small page then costs a walk through the page tables, which is long in a virtual machine.
//
// Asking for huge pages beforehand would cost memory, since each is taken whole at its first touch.
//
// The reasons are in journal/decisions: 7501.
package hugepages

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

// Keep looks ever more seldom, and then once a minute, until ctx ends. It is for programs, and not for libraries.
func Keep(ctx context.Context) {
	for wait := time.Second; wake.After(ctx, wait) == nil; wait = min(2*wait, time.Minute) {
		collapse()
	}
}
