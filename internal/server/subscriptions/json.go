package subscriptions

import (
	"bytes"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/rpc"
)

// jsonCodec is a connect.Codec, named by its value, for Protobuf's JSON mapping.
// It writes responses with encoding/json, which is several times as fast as
// protojson: that copies each command's base64 twice, and scans it for escapes.
type jsonCodec string

// jsonResponse has the fields of a SubscribeResponse, and of a ReadResponse.
type jsonResponse struct {
	Epoch       uint64        `json:"epoch,string,omitempty"`
	Proof       string        `json:"proof,omitempty"`
	Commands    []jsonCommand `json:"commands,omitempty"`
	SignedBlock []byte        `json:"signedBlock,omitempty"`
	Stale       bool          `json:"stale,omitempty"`
	Stalled     bool          `json:"stalled,omitempty"`
	Warrant     []byte        `json:"warrant,omitempty"`
	Revocations []byte        `json:"revocations,omitempty"`
	Time        string        `json:"time,omitempty"`
	LeaseTime   uint64        `json:"leaseTimeUs,string,omitempty"`
	Cores       []string      `json:"cores,omitempty"`
	References  []string      `json:"references,omitempty"`
	NextIndex   uint64        `json:"nextIndex,string,omitempty"`
	Outlines    [][]byte      `json:"outlines,omitempty"`
	Head        []byte        `json:"head,omitempty"`

	CurrentEpoch uint64 `json:"currentEpoch,string,omitempty"`
}

type jsonCommand struct {
	Index     uint64 `json:"index,string,omitempty"`
	Client    uint64 `json:"client,string,omitempty"`
	Seq       uint64 `json:"seq,string,omitempty"`
	Data      []byte `json:"data,omitempty"`
	Time      string `json:"time,omitempty"`
	LeaseTime uint64 `json:"leaseTimeUs,string,omitempty"`
	Proof     string `json:"proof,omitempty"`
	Restores  uint64 `json:"restores,string,omitempty"`
	Key       string `json:"key,omitempty"`
	Sender    string `json:"sender,omitempty"`
	GroupEnd  uint64 `json:"groupEnd,string,omitempty"`
}

func jsonTime(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return t.AsTime().Format(subscribe.TimeLayout)
}

func jsonCommands(commands []*v1.Command) []jsonCommand {
	all := make([]jsonCommand, len(commands))
	var at string
	for i, c := range commands {
		if i == 0 || c.GetTime() != commands[i-1].GetTime() { // a block's commands share one
			at = jsonTime(c.GetTime())
		}
		all[i] = jsonCommand{
			c.GetIndex(), c.GetClient(), c.GetSeq(), c.GetData(), at, c.GetLeaseTimeUs(), c.GetProof(), c.GetRestores(),
			c.GetKey(), c.GetSender(), c.GetGroupEnd(),
		}
	}
	return all
}

func (c jsonCodec) Name() string { return string(c) }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (jsonCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	if m, ok := message.(interface{ GetSnapshotChunk() *v1.SnapshotChunk }); ok && m.GetSnapshotChunk() != nil {
		return protojson.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
	}
	var response jsonResponse
	switch m := message.(type) {
	case *v1.ReadResponse:
		response = jsonResponse{Epoch: m.GetEpoch(), Proof: m.GetProof(), Commands: jsonCommands(m.GetCommands()), Time: jsonTime(m.GetTime()),
			LeaseTime: m.GetLeaseTimeUs(), Stale: m.GetStale(), Stalled: m.GetStalled(), NextIndex: m.GetNextIndex(),
			CurrentEpoch: m.GetCurrentEpoch()}
	case *v1.SubscribeResponse:
		response = jsonResponse{m.GetEpoch(), m.GetProof(), jsonCommands(m.GetCommands()), m.GetSignedBlock(), m.GetStale(), m.GetStalled(),
			m.GetWarrant(), m.GetRevocations(), jsonTime(m.GetTime()), m.GetLeaseTimeUs(), m.GetCores(),
			m.GetReferences(), m.GetNextIndex(), m.GetOutlines(), m.GetHead(), 0}
	case *v1.ReportResponse:
	default:
		return protojson.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
	}
	out := bytes.NewBuffer(to)
	err := json.NewEncoder(out).Encode(response)
	return bytes.TrimSuffix(out.Bytes(), []byte("\n")), err
}

func (c jsonCodec) Unmarshal(data []byte, message any) error {
	return rpc.JSON(c).Unmarshal(data, message)
}
