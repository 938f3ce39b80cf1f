package stream

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
)

const (
	// MaxLines is how many applications may have snapshots at a time. Every tick lists them.
	MaxLines = 16
	// KeptPerLine is how many snapshots a line has: the newest, and the one before.
	KeptPerLine = 2
)

var applicationName = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9._-]{0,62})?$`)

// CheckApplication says why a line cannot have a name. The empty one is the unnamed line's.
func CheckApplication(name string) error {
	if !applicationName.MatchString(name) {
		return fmt.Errorf("%.80q is no application's name: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// Offer is a snapshot that readers may load.
type Offer struct {
	Snapshot
	// Branch is the number of the branch of its last command.
	Branch uint64
}

// Catalog lists the snapshots of all lines. It is immutable, and can be compared.
//
//	version uvarint | length uvarint | for each offer: application bytes | snapshot | branch uvarint
type Catalog struct {
	// Version rises with every change, so that a withdrawal outweighs older word.
	Version uint64
	offers  string
}

// NewCatalog lists offers, which may be in any order.
func NewCatalog(version uint64, offers []Offer) Catalog {
	var b []byte
	for _, o := range slices.SortedFunc(slices.Values(offers), func(a, b Offer) int {
		return cmp.Or(cmp.Compare(a.Application, b.Application), cmp.Compare(b.Index, a.Index))
	}) {
		b = codec.AppendUint(o.Append(codec.AppendBytes(b, o.Application)), o.Branch)
	}
	return Catalog{version, string(b)}
}

// Offers returns the snapshots by application, and within a line the newest first.
func (c Catalog) Offers() (offers []Offer) {
	for r := codec.NewReader([]byte(c.offers)); r.Len() > 0; {
		application := string(r.Bytes())
		o := Offer{ReadSnapshot(r), r.Uint()}
		if o.Application = application; r.Err() == nil {
			offers = append(offers, o)
		}
	}
	return offers
}

// Append appends the encoding of c.
func (c Catalog) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(b, c.Version), c.offers)
}

// ReadCatalog reads what Catalog.Append wrote.
func ReadCatalog(r *codec.Reader) Catalog { return Catalog{r.Uint(), string(r.Bytes())} }
