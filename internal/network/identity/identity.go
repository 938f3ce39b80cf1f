// Package identity says who belongs to a cluster and in which role.
//
// A cluster is its authority's certificate, which also lists the cores that founded it. The
// authority issues one credentials file to each holder, with the holder's name
// and role in the certificate, and signs revocations, which any node can check
// and pass on. A core's certificate in turn vouches for the key with which that
// core signs the stream.
//
// The reasons are in journal/decisions: 0030 and 0033.
package identity

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
)

// Role decides what a holder of credentials may do.
type Role string

// The roles.
const (
	Core     Role = "core"     // votes, signs the stream and relays it
	Receiver Role = "receiver" // relays and reads the stream
	Client   Role = "client"   // submits and reads
	Reader   Role = "reader"   // only reads
	Operator Role = "operator" // is a client that may also administer
	Monitor  Role = "monitor"  // sees status and metrics, and no commands
)

// Roles returns every role.
func Roles() []Role { return []Role{Core, Receiver, Client, Reader, Operator, Monitor} }

// ReadingRoles returns those that may see commands.
func ReadingRoles() []Role { return []Role{Core, Receiver, Client, Reader, Operator} }

// IsNode reports whether holders of the role accept connections.
func (r Role) IsNode() bool { return r == Core || r == Receiver }

// Peer is what a certificate says of its holder.
type Peer struct {
	// Name is plain text: see CheckName.
	Name string
	Role Role
	// Zone is the place where a node is, or empty.
	Zone string
	// Core is the holder's place among the cores, if its role is Core.
	Core record.Core
	// Ticket is that of its Seat, or 0 for a founder.
	Ticket uint64
	// Spare is zero unless the holder is a core's spare.
	Spare record.Spare
	// Issued is when the key was certified, and Signed when that was last renewed, in whole seconds.
	Issued, Signed time.Time
	Expiry         time.Time
	// Applications are those whose snapshots the holder may publish, parted by commas. Ask MayPublish.
	Applications string
	// Allowed are the keys under which the holder may submit.
	Allowed Allowed
}

func (p Peer) String() string { return string(p.Role) + " " + p.Name }

// RenewalTime returns when the last tenth of the certificate's life begins.
func (p Peer) RenewalTime() time.Time { return p.Expiry.Add(-p.Life().Abs() / 10) }

// RenewalDue reports whether RenewalTime has come.
func (p Peer) RenewalDue(now time.Time) bool { return !now.Before(p.RenewalTime()) }

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName accepts names that are safe in a file name, a page, a log and a terminal.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.80q is no valid name: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// FoldName returns the same text for all names that differ only in case. They
// are one name, as they are to TLS libraries and to many file systems.
func FoldName(name string) string { return strings.ToLower(name) }

// cluster is what the authority's certificate says.
type cluster struct {
	root  *x509.Certificate
	id    string
	cores []string
}

// clusterURI encodes the cores for the authority's certificate.
func clusterURI(cores []string) *url.URL {
	return &url.URL{Scheme: "tidewater", Host: "cluster", RawQuery: url.Values{"core": cores}.Encode()}
}

// newClusterID adds random digits to a name, so that two clusters of one name differ.
func newClusterID(name string) string {
	var random [6]byte
	_, _ = rand.Read(random[:]) // never fails
	return name + "-" + hex.EncodeToString(random[:])
}

func readCluster(root *x509.Certificate) (cluster, error) {
	if !root.IsCA || len(root.URIs) != 1 {
		return cluster{}, errors.New("the last certificate is not that of an authority made by tidewater init; the file may be cut short")
	}
	cores := root.URIs[0].Query()["core"]
	return cluster{root: root, id: root.Subject.CommonName, cores: cores}, checkCores(cores)
}

func checkCores(names []string) error {
	if n := len(names); n%2 == 0 || n > 7 {
		return fmt.Errorf("a cluster has 1, 3, 5 or 7 cores, not %d", n)
	}
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

func holdsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}

// Cluster returns the cluster's id: its name and some random digits.
func (c cluster) Cluster() string { return c.id }

// Cores returns the number of founders.
func (c cluster) Cores() int { return len(c.cores) }

// CoreNames returns the founders' names, by place.
func (c cluster) CoreNames() []string { return slices.Clone(c.cores) }

// serialRandomBits is the random low part of a serial number. The part above it
// is the time of issue in nanoseconds, which a certificate's own dates are too
// coarse to tell from the time of a revocation.
const serialRandomBits = 64

// PeerOf reads a certificate of this cluster, without checking its signature.
func (c cluster) PeerOf(cert *x509.Certificate) (Peer, error) {
	p := Peer{
		Name:    cert.Subject.CommonName,
		Zone:    zoneOf(cert),
		Spare:   spareIn(cert),
		Allowed: allowedBy(cert),
		Issued:  time.Unix(0, new(big.Int).Rsh(cert.SerialNumber, serialRandomBits).Int64()),
		Signed:  cert.NotBefore.Add(clockSkew),
		Expiry:  cert.NotAfter,
	}
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		p.Role = Role(units[0])
	}
	p.Applications = applicationsOf(cert, p.Role)
	seat := seatIn(cert)
	if err := c.checkHolder(p.Name, p.Role, seat); err != nil {
		return Peer{}, err
	}
	if p.Core, p.Ticket = seat.Place, seat.Ticket; p.Role == Core && seat.Ticket == 0 {
		p.Core = record.Core(slices.Index(c.cores, p.Name))
	}
	return p, nil
}

// CheckHolder accepts a name and a role that can go together. The cores' names are for the cores alone.
func (c cluster) CheckHolder(name string, role Role) error {
	if err := CheckName(name); err != nil {
		return err
	}
	switch {
	case !slices.Contains(Roles(), role):
		return fmt.Errorf("%q is no role; the roles are %v", role, Roles())
	case role == Core && !slices.Contains(c.cores, name):
		return fmt.Errorf("%s is not among this cluster's cores %v; 'tidewater cores add' makes a new one", name, c.cores)
	case role != Core && holdsName(c.cores, name):
		return fmt.Errorf("%s is the name of a core, and cannot be that of a %s", name, role)
	}
	return nil
}
