package codec_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
)

// message is a later version's. An earlier one has only the first field.
type message struct {
	first, fixed uint64
	text         string
	flag         bool
}

func TestEachVersionReadsTheFieldsOfTheOther(t *testing.T) {
	for _, size := range []int{0, 100, 200, 20_000} {
		sent := message{7, 1 << 63, strings.Repeat("x", size), true}
		earlier := func(b []byte) []byte { return codec.AppendUint(b, sent.first) }
		later := func(b []byte) []byte {
			return codec.AppendBool(codec.AppendBytes(codec.AppendFixed(earlier(b), sent.fixed), sent.text), sent.flag)
		}
		for want, fill := range map[message]func([]byte) []byte{{first: 7}: earlier, sent: later} {
			wire := append(codec.AppendFields([]byte("head"), fill), "payload"...)[len("head"):]
			var got message
			r := codec.NewReader(wire)
			r.Fields(func() { got = message{r.Uint(), r.Fixed(), string(r.Bytes()), r.Bool()} })
			if payload := string(r.Rest()); got != want || payload != "payload" || r.Close() != nil {
				t.Errorf("the later version read %.40v and %q: %v", got, payload, r.Err())
			}
			r = codec.NewReader(wire)
			r.Fields(func() { got = message{first: r.Uint()} })
			if payload := string(r.Rest()); got.first != 7 || payload != "payload" || r.Close() != nil {
				t.Errorf("the earlier version read %v and %q: %v", got, payload, r.Err())
			}
		}
	}
}

func TestOnlyWholeFieldsMayBeAbsent(t *testing.T) {
	for name, wire := range map[string]string{
		"no size": "", "a size beyond the input": "\x05\x01", "half a number": "\x01\x80\x00", "half a fixed number": "\x03\x01\x01\x01\x00",
		"half a text": "\x0b\x0112345678\x02a\x00", "no number after the fields": "\x01\x01",
	} {
		r := codec.NewReader([]byte(wire))
		r.Fields(func() { _, _, _ = r.Uint(), r.Fixed(), r.Bytes() })
		if r.Uint(); r.Err() == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
