package subscribe

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// readOutlines returns those of a response, if all are true. It goes backward, since a block that is skipped needs
// no check of its signature once the next vouches for it.
func readOutlines(wire [][]byte, keys stream.Selection, verify func(*stream.Signed) error) ([]*stream.Signed, error) {
	outlines := make([]*stream.Signed, len(wire))
	for i, bytes := range slices.Backward(wire) {
		r := codec.NewReader(bytes)
		outline := stream.ReadOutline(r, keys)
		if r.Close() != nil {
			return nil, errForged
		}
		outlines[i] = outline
		skipped := len(outline.Body) == 0 // any other is an excerpt
		if skipped && i+1 < len(wire) && outlines[i+1].Vouches(outline) {
			continue
		}
		if err := verify(outline); err != nil {
			return nil, err
		}
	}
	return outlines, nil
}
