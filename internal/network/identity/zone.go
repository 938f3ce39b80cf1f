package identity

// A node's zone is the locality in its certificate's subject.

import (
	"crypto/x509"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxZoneBytes bounds the name of a zone.
const MaxZoneBytes = 64

// CheckZone accepts the name of a zone, or "". Two names that look alike would be two zones.
func CheckZone(zone string) error {
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) }
	switch {
	case len(zone) > MaxZoneBytes || !utf8.ValidString(zone):
		return fmt.Errorf("the zone %.80q must be UTF-8 of at most %d bytes", zone, MaxZoneBytes)
	case zone != strings.TrimSpace(zone) || strings.ContainsFunc(zone, unprintable):
		return fmt.Errorf("the zone %q has a space at one end, or a character that does not show", zone)
	}
	return nil
}

func (r Request) zone() string {
	if r.Zone == nil {
		return ""
	}
	return *r.Zone
}

func (r Request) checkZone() error {
	if r.zone() != "" && !r.Role.IsNode() {
		return fmt.Errorf("only cores and receivers have a zone, and %s is a %s", r.Name, r.Role)
	}
	return CheckZone(r.zone())
}

func zoneOf(cert *x509.Certificate) string { return strings.Join(cert.Subject.Locality, "") }

// ZoneToRenew returns the Request.Zone that credentials were issued with. They may have expired.
func ZoneToRenew(file []byte) (*string, error) {
	b, err := readBundle(file)
	if err != nil {
		return nil, err
	}
	return new(zoneOf(b.certs[0])), nil
}
