package gossip_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// everyMessage returns a message of each kind, with no field left at zero.
func everyMessage() []gossip.Message {
	messages := []gossip.Message{
		&gossip.Hello{}, &gossip.Contacts{}, &gossip.Refer{}, &gossip.Status{}, &gossip.Subscribe{}, &gossip.Verdict{}, &gossip.Unsubscribe{},
		&gossip.Credit{}, &gossip.Advert{}, &gossip.Pull{}, &gossip.Ack{}, &gossip.Filler{}, &gossip.Find{}, &gossip.Found{},
		&gossip.Receipt{}, &gossip.Errand{}, &gossip.Rank{}, &gossip.Crowded{}, &gossip.CallBack{},
	}
	for _, message := range messages {
		fill(reflect.ValueOf(message).Elem(), new(int))
	}
	return messages
}

// fill sets all that v holds. Numbers go round from 1 to the highest lane.
func fill(v reflect.Value, count *int) {
	*count++
	number := 1 + *count%(gossip.Lanes-1)
	switch kind := v.Kind(); {
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(uint64(number))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("depot:7")
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), count)
		}
	default:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(v.Index(i), count)
		}
	}
}

func TestMessagesSurviveTheWireAndRejectDamage(t *testing.T) {
	messages := append(everyMessage(), &gossip.Filler{Sent: 1 << 60, Bytes: gossip.MaxFillerBytes})
	for _, message := range messages {
		wire := gossip.AppendMessage(nil, message)
		if got, err := gossip.ParseMessage(wire); err != nil || !reflect.DeepEqual(got, message) || len(wire) > gossip.MaxMessageBytes {
			t.Errorf("%+v came back as %+v, %v", message, got, err)
		}
		for _, damaged := range [][]byte{nil, wire[:len(wire)-1], append(bytes.Clone(wire), 0), append([]byte{100}, wire[1:]...)} {
			if _, err := gossip.ParseMessage(damaged); err == nil {
				t.Errorf("a damaged %T was accepted", message)
			}
		}
	}
}

func TestANumberOutOfBoundsIsNeitherWrittenNorRead(t *testing.T) {
	wire := gossip.AppendMessage(nil, &gossip.Refer{Lane: gossip.Lanes})
	if got, err := gossip.ParseMessage(wire); err != nil || got.(*gossip.Refer).Lane != gossip.Lanes-1 {
		t.Errorf("got %+v, %v", got, err)
	}
	wire[2]++
	if got, err := gossip.ParseMessage(wire); err == nil {
		t.Errorf("got %+v", got)
	}
}

func TestEnvelopesSurviveTheWire(t *testing.T) {
	var filled gossip.Envelope
	fill(reflect.ValueOf(&filled).Elem(), new(int))
	for _, e := range []gossip.Envelope{{}, filled, {Subscription: 1<<64 - 1, Sent: 1 << 60, Waited: time.Hour, Timed: true}} {
		wire := e.Append(nil)
		r := codec.NewReader(wire)
		if got := gossip.ReadEnvelope(r); got != e || r.Close() != nil || len(wire) > gossip.MaxEnvelopeBytes {
			t.Errorf("%+v came back from %d bytes as %+v", e, len(wire), got)
		}
	}
}

// FuzzMessages has a neighbor send whatever decodes to a receiver and a source that
// are in the middle of a stream. Neither may panic, the rig checks their memory,
// and the stream must go on.
func FuzzMessages(f *testing.F) {
	const most = 1<<63 - 1
	far := gossip.Route{From: 1, Next: most, Fed: true, Delay: most, Lag: most, Path: make([]gossip.Name, 32)}
	subscribe := gossip.AppendMessage(nil, &gossip.Subscribe{ID: 1, Lane: 1, From: positionOf(1), Until: most, Credit: most, Limit: most})
	for _, message := range append(everyMessage(),
		&gossip.Status{Offers: []gossip.Offer{wholeStream()}, Share: 1000, Most: 1000},
		&gossip.Status{Sent: most, Echo: most, Held: most, TickStamp: most, OldestIndex: most, Nearest: most, Capacity: 1 << 30, Load: 1 << 30, Offers: []gossip.Offer{{far, far, far, far}}},
		&gossip.Subscribe{ID: 2, From: positionOf(3) + 9, Until: most, Credit: most, Weight: 1 << 30, Limit: most},
		&gossip.Subscribe{ID: 2, From: most - 1, Until: most, Credit: most, Limit: most},
		&gossip.Credit{ID: 1, Bytes: most, Descendants: 1 << 30},
		&gossip.Ack{Sent: most, Queue: most, Shared: most},
		&gossip.Found{Index: 1, Number: most},
		&gossip.Errand{Index: most, Until: most},
		&gossip.Errand{Number: gossip.FirstRunNumber, Until: most},
	) {
		f.Add(subscribe, gossip.AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var messages []gossip.Message
		for _, wire := range [][]byte{first, second} {
			if message, err := gossip.ParseMessage(wire); err == nil {
				messages = append(messages, message)
			}
		}
		if len(messages) == 0 {
			return
		}
		r := newRig(t, 1, withHistory(5), withBodies(mixedBodies))
		victim := r.nodes[1]
		victim.open(1, 1)
		pests := []*puppet{r.addPuppet(r.source), r.addPuppet(victim)}
		acceptAll(pests[1])
		for range 3 {
			r.publish(5)
			for _, message := range messages {
				if again, err := gossip.ParseMessage(gossip.AppendMessage(nil, message)); err != nil || !reflect.DeepEqual(again, message) {
					t.Fatalf("%+v came back as %+v, %v", message, again, err)
				}
				for _, pest := range pests {
					if pest.send(message); reflect.TypeOf(message) == reflect.TypeFor[*gossip.Status]() {
						pest.offers = message.(*gossip.Status).Offers
					}
				}
			}
		}
		r.publish(5)
		r.run(stream.DeliveryDeadline)
		victim.expect(1, 1, 25)
	})
}
