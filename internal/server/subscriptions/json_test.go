package subscriptions

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// filled sets every field, so that one which is added to the API cannot be forgotten.
func filled(m proto.Message) proto.Message {
	r := m.ProtoReflect()
	for i := range r.Descriptor().Fields().Len() {
		switch f := r.Descriptor().Fields().Get(i); f.Kind() {
		case protoreflect.MessageKind:
			if f.Message().FullName() == "google.protobuf.Timestamp" {
				r.Set(f, protoreflect.ValueOf((&timestamppb.Timestamp{Seconds: 1800000000, Nanos: 123456000}).ProtoReflect()))
				continue
			}
			if f.Name() == "snapshot_chunk" {
				continue // it comes alone
			}
			list := r.Mutable(f).List()
			filled(list.AppendMutable().Message().Interface())
			list.AppendMutable()
		case protoreflect.BytesKind:
			if f.IsList() {
				r.Mutable(f).List().Append(protoreflect.ValueOf([]byte("\xff")))
				continue
			}
			r.Set(f, protoreflect.ValueOf([]byte("\xff\xfe\xfb\"<")))
		case protoreflect.StringKind:
			if f.IsList() {
				r.Mutable(f).List().Append(protoreflect.ValueOf("core-1:7400"))
				continue
			}
			r.Set(f, protoreflect.ValueOf("AQ-_"))
		case protoreflect.BoolKind:
			r.Set(f, protoreflect.ValueOf(true))
		default:
			r.Set(f, protoreflect.ValueOf(math.MaxUint64-uint64(i)))
		}
	}
	return m
}

func TestResponsesAreWrittenAsProtojsonWritesThem(t *testing.T) {
	for _, m := range []proto.Message{&v1.ReadResponse{}, &v1.SubscribeResponse{}, filled(&v1.ReadResponse{}), filled(&v1.SubscribeResponse{}),
		&v1.ReadResponse{SnapshotChunk: &v1.SnapshotChunk{Offset: 1}}, &v1.SubscribeResponse{SnapshotChunk: &v1.SnapshotChunk{Offset: 1}}} {
		var want bytes.Buffer
		if err := json.Compact(&want, []byte(protojson.Format(m))); err != nil {
			t.Fatal(err)
		}
		if got, err := jsonCodec("json").Marshal(m); err != nil || strings.ReplaceAll(string(got), " ", "") != want.String() {
			t.Errorf("got %s (%v), want %s", got, err, &want)
		}
	}
}
