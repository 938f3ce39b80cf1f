package identity

// A spare's certificate says since when it runs its core, and where.

import (
	"crypto/x509"
	"net/url"
	"strconv"

	"tidewater.example/tidewater/internal/consensus/record"
)

const spareHost = "spare"

func spareURI(s record.Spare) *url.URL {
	query := url.Values{"since": {strconv.FormatUint(s.Since, 10)}, "address": {s.Address}}
	return &url.URL{Scheme: "tidewater", Host: spareHost, RawQuery: query.Encode()}
}

func spareIn(cert *x509.Certificate) record.Spare {
	for _, u := range cert.URIs {
		since, err := strconv.ParseUint(u.Query().Get("since"), 10, 64)
		if err == nil && u.Host == spareHost {
			return record.Spare{Ticket: seatIn(cert).Ticket, Since: since, Address: u.Query().Get("address")}
		}
	}
	return record.Spare{}
}

// SpareOf returns the Request.Spare that credentials were issued with. They may have expired.
func SpareOf(file []byte) (record.Spare, error) {
	b, err := readBundle(file)
	if err != nil {
		return record.Spare{}, err
	}
	return spareIn(b.certs[0]), nil
}
