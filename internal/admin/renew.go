package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// The reasons for which Renew leaves a name out on purpose.
var (
	ErrRevoked = errors.New("it is revoked, and needs a new key from tidewater issue --renew")
	ErrExpired = errors.New("it has expired; to let it back in, name it or add --expired")
)

// RenewOptions say what to renew.
type RenewOptions struct {
	// Names defaults to all in the folder.
	Names []string
	// Validity defaults to that which each certificate had.
	Validity time.Duration
	// Expired also renews certificates that have ended, and are not named.
	Expired bool
}

// Renewed is what became of one name.
type Renewed struct {
	Name        string
	Certificate identity.Certificate
	Err         error
}

// Renew signs again the certificate that each name was issued last, and puts it in the name's file.
// So a key that was replaced is never renewed.
func (f *Folder) Renew(o RenewOptions) ([]Renewed, error) {
	lock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	names, err := f.Spelled(o.Names)
	if len(o.Names) == 0 {
		names, err = f.names()
	}
	if err != nil {
		return nil, err
	}
	revoked, err := f.Revoked(names)
	if err != nil {
		return nil, err
	}
	results := make([]Renewed, len(names))
	var writers errgroup.Group
	writers.SetLimit(16) // to overlap their waits for the disk
	for i, name := range names {
		results[i] = Renewed{Name: name, Err: ErrRevoked}
		if !revoked[name] {
			writers.Go(func() error {
				results[i].Certificate, results[i].Err = f.renew(name, o)
				return nil
			})
		}
	}
	return results, writers.Wait()
}

func (f *Folder) renew(name string, o RenewOptions) (identity.Certificate, error) {
	file, old, err := f.certificate(name)
	if err != nil {
		return old, err
	}
	return f.renewFile(f.CredentialsFile(name), file, old, o)
}

func (f *Folder) renewFile(path string, file []byte, old identity.Certificate, o RenewOptions) (identity.Certificate, error) {
	if old.Expired() && !o.Expired && len(o.Names) == 0 {
		return old, ErrExpired
	}
	renewal, err := f.Authority.Renew(old, cmp.Or(o.Validity, old.Life()))
	if err != nil || !renewal.Renews(old.Peer) { // Only a revocation shortens a life.
		return old, err
	}
	return renewal, vfs.WriteFile(path, renewal.Into(file))
}

func (f *Folder) certificate(name string) (file []byte, c identity.Certificate, err error) {
	file, err = bounded.ReadFile(f.CredentialsFile(name), bounded.Text)
	if err != nil {
		return nil, c, err
	}
	c, err = f.CertificateOf(file)
	if err == nil && !strings.EqualFold(c.Name, name) { // such as a copy from before its key was replaced
		err = fmt.Errorf("it is the file of %s; take it out of the folder", c)
	}
	if err != nil {
		return nil, c, fmt.Errorf("%s: %w", f.CredentialsFile(name), err)
	}
	return file, c, nil
}

// names returns those that have a file.
func (f *Folder) names() (names []string, _ error) {
	files, err := os.ReadDir(filepath.Dir(f.CredentialsFile("")))
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), ".pem"); ok {
			names = append(names, name)
		}
	}
	return names, err
}

// Renewals returns those in the folder's files, for cores that have lost them. Renew reports a damaged file.
func (f *Folder) Renewals() (renewals []identity.Certificate, _ error) {
	asker, err := f.asker()
	if err != nil {
		return nil, err
	}
	names, err := f.names()
	for _, name := range names {
		others, _ := f.otherMachines(name, asker)
		for _, m := range others {
			if m.IsRenewal() {
				renewals = append(renewals, m.Certificate)
			}
		}
		_, c, err := f.certificate(name)
		if err == nil && c.IsRenewal() {
			renewals = append(renewals, c)
		}
	}
	return renewals, err
}

// HandRenewals has each core store certificates, of which there is at least one. The cores' own may have
// expired, and so may the operator's if it is among them or was renewed before. Value is their number.
func (c Client) HandRenewals(ctx context.Context, cores []string, renewals []identity.Certificate) []Outcome {
	var call transport.RenewalCall
	for _, renewal := range renewals {
		call.Keep = append(call.Keep, renewal.DER)
		_ = c.Credentials.TakeRenewal(renewal) // without it, the cores say why they refuse
	}
	outcomes := make([]Outcome, len(cores))
	var calls sync.WaitGroup
	for i, address := range cores {
		calls.Go(func() {
			endpoint := transport.NewEndpoint(c.Credentials, c.Network)
			err := endpoint.RenewIfExpired(ctx, address)
			if err == nil {
				_, err = endpoint.CallRenewals(ctx, address, call)
			}
			outcomes[i] = Outcome{Address: address, Value: uint64(len(renewals)), Err: err}
		})
	}
	calls.Wait()
	return outcomes
}

// SpreadRenewals is HandRenewals, and reports whether most cores have taken them. If most of the given addresses
// fail, the cores may have moved, so it goes by the list of those that answer.
func (c Client) SpreadRenewals(ctx context.Context, given []string, renewals []identity.Certificate) (_ []Outcome, enough bool) {
	tookMost := func(outcomes []Outcome, of int) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(outcomes), func(o Outcome) bool { return o.Err != nil })) > of
	}
	outcomes := c.HandRenewals(ctx, given, renewals)
	if tookMost(outcomes, len(given)) {
		return outcomes, true
	}
	report := c.Survey(ctx, coresAt(given), false)
	var found []string
	for _, n := range report.Nodes {
		if n.Role == identity.Core && n.Detail.NodeStatus != nil && !slices.Contains(given, n.Address) {
			found = append(found, n.Address)
		}
	}
	outcomes = append(outcomes, c.HandRenewals(ctx, found, renewals)...)
	return outcomes, tookMost(outcomes, cmp.Or(report.Cores, len(given)))
}

func coresAt(addresses []string) []Target {
	targets := make([]Target, len(addresses))
	for i, address := range addresses {
		targets[i] = Target{Role: identity.Core, Address: address}
	}
	return targets
}
