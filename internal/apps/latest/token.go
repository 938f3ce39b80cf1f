package latest

import (
	"encoding/base64"
	"errors"
	"hash/crc32"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/codec"
)

var errBadPage = errors.New("page is not the next_page of a List with this prefix")

// token is where a listing goes on.
type token struct {
	view uint64
	// position is the first page's.
	position tidewater.Position
	// after is the last key so far.
	after string
}

// text has a checksum, which also binds it to the listing's prefix.
func (t token) text(prefix string) string {
	b := codec.AppendUint(codec.AppendUint(codec.AppendFixed(nil, t.view), t.position.Index), t.position.Epoch)
	b = codec.AppendBytes(codec.AppendBytes(b, t.position.Proof), t.after)
	return base64.RawURLEncoding.EncodeToString(codec.AppendUint(b, crc32.Update(crc32.ChecksumIEEE(b), crc32.IEEETable, []byte(prefix))))
}

func parseToken(text, prefix string) (token, error) {
	b, _ := base64.RawURLEncoding.DecodeString(text) // what is wrong does not come to the same text again
	r := codec.NewReader(b)
	t := token{view: r.Fixed(), position: tidewater.Position{Index: r.Uint(), Epoch: r.Uint(), Proof: string(r.Bytes())}, after: string(r.Bytes())}
	if t.text(prefix) != text {
		return token{}, errBadPage
	}
	return t, nil
}
