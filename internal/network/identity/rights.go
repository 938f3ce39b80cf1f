package identity

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// Leases is the application of the lease service. A wrong table gives a lock two holders,
	// so only credentials that name it may publish it.
	Leases = "leases"
	// AnyApplication stands for every application but Leases, and for the unnamed line.
	AnyApplication = "*"
)

// A client's certificate lists its applications as tidewater://publish?application=NAME&application=NAME.
// One of format 4 or earlier has no URI, for AnyApplication, or tidewater://without/publish, for none.
const publishHost, publishKey = "publish", "application"

func publishURI(applications []string) *url.URL {
	return &url.URL{Scheme: "tidewater", Host: publishHost, RawQuery: url.Values{publishKey: applications}.Encode()}
}

// namedApplications returns those that a certificate lists.
func namedApplications(cert *x509.Certificate) []string {
	for _, uri := range cert.URIs {
		if uri.Host == publishHost {
			return uri.Query()[publishKey]
		}
	}
	return nil
}

// applicationsOf returns Peer.Applications.
func applicationsOf(cert *x509.Certificate, role Role) string {
	if role == Operator || (role == Client && len(cert.URIs) == 0) {
		return AnyApplication
	}
	return strings.Join(namedApplications(cert), ",")
}

// MayPublish reports whether the holder may publish an application's snapshots.
func (p Peer) MayPublish(application string) bool {
	named := strings.Split(p.Applications, ",")
	if application != "" && slices.Contains(named, application) {
		return true
	}
	return application != Leases && slices.Contains(named, AnyApplication)
}

// RightsToRenew returns the Request.Publish that a client's credentials were issued with. They may have expired.
// If they are older than that list, and may publish without it, lapses is true.
func RightsToRenew(file []byte) (applications []string, lapses bool, err error) {
	b, err := readBundle(file)
	if err != nil {
		return nil, false, err
	}
	return namedApplications(b.certs[0]), len(b.certs[0].URIs) == 0, nil
}

func (r Request) checkRights() error {
	if r.Publish != nil && r.Role != Client {
		return fmt.Errorf("only a client's right to publish can be chosen, and %s is a %s", r.Name, r.Role)
	}
	for _, application := range r.Publish {
		if err := stream.CheckApplication(application); err != nil && application != AnyApplication {
			return err
		}
	}
	return r.checkAllow()
}

// Narrows reports whether a request takes a right from a holder, as any other role does. What it leaves unsaid does not count.
func (r Request) Narrows(old Peer) bool {
	if old.Role != Client || r.Role != Client {
		return old.Role != r.Role
	}
	allowed := r.Rights().Allowed
	losesKeys := slices.ContainsFunc(strings.Split(string(old.Allowed), allowedSeparator), func(prefix string) bool {
		return allowed.Check(prefix) != nil
	})
	losesLines := r.Publish != nil && slices.ContainsFunc(strings.Split(old.Applications, ","), func(application string) bool {
		return application != "" && !slices.Contains(r.Publish, application)
	})
	return losesKeys || losesLines
}

// Rights returns a nameless holder of the role and the rights that a request asks for.
func (r Request) Rights() Peer {
	return Peer{Role: r.Role, Allowed: Allowed(strings.Join(r.Allow, allowedSeparator)), Applications: strings.Join(r.Publish, ",")}
}
