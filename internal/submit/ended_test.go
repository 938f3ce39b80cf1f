package submit

import (
	"errors"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

func TestALinkOfAnEndedClientSendsNothingForACommandThatWasTurnedDown(t *testing.T) {
	c := &Client{id: 7, failure: ErrForgotten, window: window{base: 5, cursor: 5, inherited: 9}}
	if _, err := c.enqueue(t.Context(), nil, nil); !errors.Is(err, ErrUnknown) {
		t.Errorf("the command ended with %v", err)
	}
	var request v1.PipelineRequest
	if _, sends := c.fill(&link{}, &request); sends {
		t.Errorf("the link sends %v", &request)
	}
}
