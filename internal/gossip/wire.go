package gossip

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
)

// Bounds on numbers from the wire, so that sums and products of them cannot overflow.
const (
	maxClock       = 1 << 60
	maxSpan        = time.Hour
	maxCredit      = 1 << 62
	maxCount       = 1 << 30
	maxWeight      = 1 << 10
	maxDescendants = 1 << 20
)

// wire reads fields from in or, if that is nil, appends them to out. So each
// message lists its fields once. All are uvarints. One that is out of bounds is
// malformed when read, and is held to its bound when written.
type wire struct {
	in  *codec.Reader
	out []byte
}

// appendFields and readFields frame a list of fields, so that a later version can add to its end.
func appendFields(b []byte, fields func(*wire)) []byte {
	return codec.AppendFields(b, func(b []byte) []byte {
		w := wire{out: b}
		fields(&w)
		return w.out
	})
}

func readFields(r *codec.Reader, fields func(*wire)) { r.Fields(func() { fields(&wire{in: r}) }) }

func number[T ~int | ~int64 | ~uint32 | ~uint64](w *wire, field *T, most uint64) {
	if w.in == nil {
		w.out = codec.AppendUint(w.out, min(uint64(max(*field, 0)), most))
	} else if v := w.in.Uint(); v <= most {
		*field = T(v)
	} else {
		w.in.Fail()
	}
}

func each[T ~int | ~int64 | ~uint64](w *wire, fields []*T, most uint64) {
	for _, field := range fields {
		number(w, field, most)
	}
}

func (w *wire) id(field *ID)                    { number(w, field, math.MaxUint64) }
func (w *wire) numbers(fields ...*uint64)       { each(w, fields, math.MaxUint64) }
func (w *wire) counts(fields ...*int)           { each(w, fields, maxCount) }
func (w *wire) clocks(fields ...*time.Duration) { each(w, fields, maxClock) }
func (w *wire) spans(fields ...*time.Duration)  { each(w, fields, uint64(maxSpan)) }
func (w *wire) positions(fields ...*Position)   { each(w, fields, uint64(at(maxNumber, 0))) }

func (w *wire) flags(fields ...*bool) {
	for _, field := range fields {
		if w.in != nil {
			*field = w.in.Bool()
		} else {
			w.out = codec.AppendBool(w.out, *field)
		}
	}
}

// bits is flags in one number, with the first as its lowest bit.
func (w *wire) bits(fields ...*bool) {
	var all uint64
	for i, field := range fields {
		if *field {
			all |= 1 << i
		}
	}
	if number(w, &all, 1<<len(fields)-1); w.in == nil {
		return
	}
	for i, field := range fields {
		*field = all>>i&1 == 1
	}
}

// list handles the length of a list and returns it, for the caller to visit the items.
func list[T any](w *wire, items *[]T, most uint64) int {
	length := len(*items)
	if number(w, &length, most); w.in != nil && length > 0 {
		*items = make([]T, length)
	}
	return min(length, int(most))
}
