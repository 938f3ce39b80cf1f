package identity

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
)

// Programs such as curl know a server by a host name in its certificate, not by its role.
const (
	// NodeServerName is in every node's certificate, for programs that accept any node.
	NodeServerName = "node." + reservedDomain
	// CoreServerName is in the cores' certificates and no others, for programs that submit.
	CoreServerName = "core." + reservedDomain

	reservedDomain = "tidewater.internal"
)

// usualHosts returns the names that a node's certificate has without asking.
func usualHosts(name string, role Role) []string {
	hosts := []string{name, NodeServerName, "localhost", "127.0.0.1", "::1"}
	if role == Core {
		hosts = append(hosts, CoreServerName)
	}
	return hosts
}

var hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*\.?$`)

// CheckRequest accepts what Issue would. No holder gets a host name under which it could pass for a core that it is not.
func (c cluster) CheckRequest(r Request) error {
	if err := c.checkHolder(r.Name, r.Role, r.Seat); err != nil {
		return err
	}
	if err := r.checkRights(); err != nil {
		return err
	}
	if err := r.checkZone(); err != nil {
		return err
	}
	if !r.Role.IsNode() {
		if len(r.Hosts) > 0 {
			return fmt.Errorf("only cores and receivers have host names, and %s is a %s", r.Name, r.Role)
		}
		return nil
	}
	for _, host := range r.Hosts {
		if net.ParseIP(host) == nil && !hostPattern.MatchString(host) {
			return fmt.Errorf("%q is no host name or IP address", host)
		}
	}
	forbidden := slices.DeleteFunc(append(c.CoreNames(), CoreServerName), func(name string) bool {
		return holdsName(usualHosts(r.Name, r.Role)[1:], name) || r.Role == Core && strings.EqualFold(name, r.Name)
	})
	for _, host := range append([]string{r.Name}, r.Hosts...) {
		if i := slices.IndexFunc(forbidden, func(name string) bool { return covers(host, name) }); i >= 0 {
			return fmt.Errorf("with the host name %s, %s %s could pass for %s", host, r.Role, r.Name, forbidden[i])
		}
	}
	return nil
}

// covers reports whether a TLS library may take a name in a certificate for a host.
func covers(pattern, host string) bool {
	pattern, host = strings.TrimSuffix(pattern, "."), strings.TrimSuffix(host, ".")
	if domain, wild := strings.CutPrefix(pattern, "*."); wild {
		pattern = domain
		_, host, _ = strings.Cut(host, ".")
	}
	return strings.EqualFold(pattern, host)
}

// FurtherHosts returns the Request.Hosts that credentials were issued with. They may have expired.
func FurtherHosts(file []byte) ([]string, error) {
	b, err := readBundle(file)
	if err != nil {
		return nil, err
	}
	cert := b.certs[0]
	hosts := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	usual := usualHosts(cert.Subject.CommonName, Core)
	return slices.DeleteFunc(hosts, func(host string) bool { return holdsName(usual, host) }), nil
}
