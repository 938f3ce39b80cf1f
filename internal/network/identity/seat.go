package identity

import (
	"crypto/x509"
	"fmt"
	"net/url"

	"tidewater.example/tidewater/internal/consensus/record"
)

// Seat is where a core sits that was added to a running cluster. The authority's certificate
// names only the founders, so this is in the core's own. The zero Seat is none.
type Seat struct {
	Place record.Core
	// Ticket is random and not 0. It tells the core from others that have had the place.
	Ticket uint64
}

const seatHost, seatPath = "seat", "/%d/%x"

func (s Seat) uri() *url.URL {
	return &url.URL{Scheme: "tidewater", Host: seatHost, Path: fmt.Sprintf(seatPath, s.Place, s.Ticket)}
}

func seatIn(cert *x509.Certificate) (s Seat) {
	for _, u := range cert.URIs {
		if _, err := fmt.Sscanf(u.Path, seatPath, &s.Place, &s.Ticket); err == nil && u.Host == seatHost && s.Place < record.MaxCores {
			return s
		}
	}
	return Seat{}
}

// SeatOf returns the Request.Seat that credentials were issued with. They may have expired.
func SeatOf(file []byte) (Seat, error) {
	b, err := readBundle(file)
	if err != nil {
		return Seat{}, err
	}
	return seatIn(b.certs[0]), nil
}

// checkHolder is CheckHolder for one that may have a seat.
func (c cluster) checkHolder(name string, role Role, seat Seat) error {
	switch {
	case seat.Ticket == 0:
		return c.CheckHolder(name, role)
	case role != Core:
		return fmt.Errorf("%s is the name of a core, and cannot be that of a %s", name, role)
	default:
		return CheckName(name)
	}
}
