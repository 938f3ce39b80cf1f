package identity

// A client's certificate may limit its keys, as tidewater://allow?key=PREFIX&key=PREFIX.

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"tidewater.example/tidewater/internal/stream"
)

const (
	allowHost, allowKey = "allow", "key"
	// allowedSeparator is in no prefix.
	allowedSeparator = "\x00"
	// maxAllowedBytes keeps a certificate small enough for a handshake, also if every byte needs an escape.
	maxAllowedBytes = 2 << 10
)

// ErrKeyNotAllowed refuses a command that is outside its sender's Allowed.
var ErrKeyNotAllowed = errors.New("the credentials do not allow this key")

// Allowed holds the prefixes of the keys under which a holder may submit. The zero one allows all.
// It is a string so that a Peer can be compared.
type Allowed string

// Check accepts the key of a command. Under a limit, a command without a key is refused.
func (a Allowed) Check(key string) error {
	for prefix := range strings.SplitSeq(string(a), allowedSeparator) {
		if strings.HasPrefix(key, prefix) {
			return nil
		}
	}
	if key == "" {
		return fmt.Errorf("%w: the command has none, and needs one that starts with one of %q", ErrKeyNotAllowed, a.Prefixes())
	}
	return fmt.Errorf("%w: %q starts with none of %q", ErrKeyNotAllowed, key, a.Prefixes())
}

// Prefixes returns the Request.Allow that gives a.
func (a Allowed) Prefixes() []string {
	if a == "" {
		return nil
	}
	return strings.Split(string(a), allowedSeparator)
}

func allowURI(prefixes []string) *url.URL {
	return &url.URL{Scheme: "tidewater", Host: allowHost, RawQuery: url.Values{allowKey: prefixes}.Encode()}
}

func allowedBy(cert *x509.Certificate) Allowed {
	for _, uri := range cert.URIs {
		if uri.Host == allowHost {
			return Allowed(strings.Join(uri.Query()[allowKey], allowedSeparator))
		}
	}
	return ""
}

// AllowToRenew returns the Request.Allow that credentials were issued with. They may have expired.
func AllowToRenew(file []byte) ([]string, error) {
	b, err := readBundle(file)
	if err != nil {
		return nil, err
	}
	return allowedBy(b.certs[0]).Prefixes(), nil
}

func (r Request) checkAllow() error {
	if len(r.Allow) > 0 && r.Role != Client {
		return fmt.Errorf("only a client's keys can be limited, and %s is of the role %s", r.Name, r.Role)
	}
	if len(strings.Join(r.Allow, allowedSeparator)) > maxAllowedBytes {
		return fmt.Errorf("the allowed prefixes may take %d bytes in all", maxAllowedBytes)
	}
	for _, prefix := range r.Allow {
		if prefix == "" || strings.Contains(prefix, allowedSeparator) {
			return fmt.Errorf("the prefix %q is empty, which would allow every key, or has a NUL", prefix)
		}
		if err := stream.CheckKey(prefix); err != nil {
			return err
		}
	}
	return nil
}
