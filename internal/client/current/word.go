package current

// A receiver could answer with an old read index. So a caller that may reach one draws a challenge for each
// round. The receiver passes it on, and the core signs its answer together with it.

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
)

const maxChallengeBytes = 64

var (
	errUnsigned      = errors.New("no core has signed its read index for this call")
	errEarlierFormat = errors.New("the cluster is not yet in format 6; run tidewater finalize with v0.5.0")
)

// sign adds a core's word to its response.
func sign(core *identity.Credentials, r *v1.ReadIndexResponse, challenge []byte) (err error) {
	r.Signed, err = proto.Marshal(&v1.SignedIndex{Challenge: challenge, Answer: r, Always: true})
	if err != nil {
		return err
	}
	r.Signature, err = core.GiveWord(r.GetSigned())
	return err
}

// believe returns what counts of a response to a challenge.
func believe(own *identity.Credentials, r *v1.ReadIndexResponse, challenge []byte) (*v1.ReadIndexResponse, error) {
	var signed v1.SignedIndex
	if proto.Unmarshal(r.GetSigned(), &signed) != nil || !bytes.Equal(signed.GetChallenge(), challenge) {
		return nil, errUnsigned
	}
	if err := own.CheckWord(r.GetSigned(), r.GetSignature()); err != nil {
		return nil, fmt.Errorf("%w: %s", errUnsigned, err.Error()) // which is not about the node's own credentials
	}
	if !signed.GetAlways() { // In format 5 a read index can pass commands that a rollback has undone.
		return nil, errEarlierFormat
	}
	return signed.GetAnswer(), nil
}
