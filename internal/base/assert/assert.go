// Package assert stops a process whose own state is broken, before it stores or sends anything more.
//
// Nothing that a peer sends or a disk returns may fail an assertion: that gets an error. Each is a
// comparison or two, which the compiler inlines, so they stay on in every build.
package assert

// That panics unless an invariant holds.
func That(holds bool, invariant string) {
	if !holds {
		panic("it must hold that " + invariant)
	}
}
