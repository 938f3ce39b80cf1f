// Package long keeps the slowest tests out of a plain "go test ./...", which must pass on two processors in 15 minutes.
// CI runs them all.
package long

import (
	"os"
	"testing"
)

// Variable names the environment variable that turns the long tests on.
const Variable = "TIDEWATER_LONG"

// Wanted reports whether this run includes the long tests.
func Wanted() bool { return os.Getenv(Variable) != "" }

// Test skips a test unless the long tests are wanted. Call it in one that takes over 5 s of a processor.
func Test(t testing.TB) {
	t.Helper()
	if !Wanted() {
		t.Skipf("a long test: set %s=1 to run it", Variable)
	}
}
