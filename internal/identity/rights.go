package identity

import (
	"crypto/x509"
	"net/url"
	"slices"
)

// noPublishURI is in the certificate of a client that may not publish snapshots. A
// certificate names what it lacks, so that those of earlier releases keep their rights.
var noPublishURI = url.URL{Scheme: "tidewater", Host: "without", Path: "/publish"}

func withoutPublish(cert *x509.Certificate) bool {
	return slices.ContainsFunc(cert.URIs, func(u *url.URL) bool { return u.String() == noPublishURI.String() })
}

// MayPublish returns the Request.Publish that credentials were issued with. They may have expired.
func MayPublish(file []byte) (bool, error) {
	b, err := readBundle(file)
	return err == nil && !withoutPublish(b.certs[0]), err
}
