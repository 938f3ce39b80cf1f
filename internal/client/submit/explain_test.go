package submit

import (
	"errors"
	"testing"
)

func TestCoresThatHaveOneTroubleShareOneMention(t *testing.T) {
	c := &Client{links: []*link{
		{address: "a:1", trouble: errors.New("core one: refused: it is revoked")},
		{address: "b:1", trouble: errors.New("dial tcp 10.0.0.2:1: connect: connection refused")},
		{address: "c:1", trouble: errors.New("core three: refused: it is revoked")},
		{address: "d:1"},
		{address: "e:1", trouble: errors.New("dial tcp 10.0.0.5:1: connect: connection refused")},
	}}
	want := "no core accepts this client (a:1, c:1: refused: it is revoked; b:1, e:1: connect: connection refused)"
	if got := c.Explain(ErrDenied); got.Error() != want || !errors.Is(got, ErrDenied) {
		t.Errorf("got %v", got)
	}
}
