package steward

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

func TestOnlyALastingFailureToRecordASpareIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		err     error
		lasting bool
	}{
		{nil, false},
		{&metadata.RefusedError{}, false},
		{fmt.Errorf("deciding: %w", metadata.ErrUnknown), false},
		{errors.New("the cores are configured differently"), true},
	} {
		if isLasting(c.err) != c.lasting {
			t.Errorf("%#v is lasting: %v", c.err, !c.lasting)
		}
	}
}
