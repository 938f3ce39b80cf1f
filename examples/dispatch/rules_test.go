package main

import (
	"maps"
	"testing"
	"time"

	"tidewater.example/tidewater"
)

func TestRules(t *testing.T) {
	s := newState()
	for i, c := range []struct { // a second apart
		data   string
		obeyed bool
	}{
		{`{"lease":"acquire","name":"r1","holder":"ada","ttl_ms":3000}`, true},
		{`{"lease":"acquire","name":"r1","holder":"bo","ttl_ms":3000}`, false},
		{`{"op":"reassign","route":"r1","depot":"north","token":1}`, true},
		{`{"op":"reassign","route":"r1","depot":"south","token":1}`, false}, // expired
		{`{"lease":"acquire","name":"r2","holder":"bo","ttl_ms":60000}`, true},
		{`{"op":"reassign","route":"r1","depot":"south","token":5}`, false}, // another route's
		{`{"op":"reassign","route":"r2","depot":"south","token":5}`, true},
		{`{"op":"close","depot":"south"}`, true},
		{`{"op":"reassign","route":"r2","depot":"south","token":5}`, false},
		{`{"op":"reassign","route":"r3","depot":"north"}`, false},
		{`not an order`, false},
	} {
		verdict := s.Apply(tidewater.Command{Index: uint64(i + 1), Time: time.Unix(int64(i), 0), Data: []byte(c.data)})
		if (verdict == nil) != c.obeyed {
			t.Errorf("%s: %v", c.data, verdict)
		}
	}
	if !maps.Equal(s.Routes, map[string]string{"r1": "north"}) || s.Closed["south"] != 8 || s.Obeyed != 5 || s.Rejected != 6 {
		t.Errorf("got %+v", s)
	}
}
