package stream_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

func TestAReadIndexNamesABranchWithoutCommands(t *testing.T) {
	check := func(format stream.Format) error {
		last := stream.Header{Format: format, Number: 3, FirstIndex: 5}
		last.Branch = last.Branch.Next(9, last)
		if epoch := last.SoleEpoch(7); epoch <= 7 {
			return fmt.Errorf("in format %d it has the epoch %d, as undone commands may", format, epoch)
		}
		return nil
	}
	if err := check(stream.Format6); err != nil {
		t.Error(err)
	}
	knownbug.Always(t, "Until `finalize`, a current read can pass commands that a rollback has undone", check(stream.Format5))
}
