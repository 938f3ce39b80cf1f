package remote

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
)

func TestAWriterWaitsForCoresThatHaveExpired(t *testing.T) {
	for cause, want := range map[error]bool{identity.ErrExpired: false, identity.ErrUntrusted: true} {
		err := verdict([]failure{{"east", cause}, {"west", cause}})
		_, givesUp := errors.AsType[*archive.RefusedError](err)
		if givesUp != want {
			t.Errorf("that it gives up is %t, want %t", givesUp, want)
		}
	}
}
