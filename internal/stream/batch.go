package stream

import "tidewater.example/tidewater/internal/base/codec"

// batchMark begins a batch of format 5. To an older batch it would be an empty list of senders, which none had.
var batchMark = []byte{0, 0, 0}

// AppendBatchHead begins a batch of format 5. The head is what cores need to judge the entries
// after it, and gets into no block.
func AppendBatchHead(b, head []byte) []byte { return codec.AppendBytes(append(b, batchMark...), head) }

// Recode turns a new batch into one of format f, in place. One that was made before f came into force goes into
// its blocks as it is.
func (f Format) Recode(batch []byte) {
	if f <= Format7 {
		return
	}
	r := codec.NewReader(batch)
	ReadBatchHead(r)
	for r.Len() > 0 {
		at := len(batch) - r.Len()
		kind, _ := ReadKind(r)
		batch[at] = f.NumberOf(uint8(kind))
	}
}

// ReadBatchHead reads what AppendBatchHead wrote. It reads nothing from a batch of formats 1 to 4.
func ReadBatchHead(r *codec.Reader) (head []byte, found bool) {
	if !r.Skip(batchMark...) {
		return nil, false
	}
	return r.Bytes(), true
}
