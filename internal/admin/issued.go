package admin

// A restored roster lacks the receivers that joined after the backup. Only the authority still knows of those.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// ExpectIssued has the roster expect each receiver that has valid credentials from a folder, unless it was retired since that
// was first done after the restore. One that the backup has as retired may have returned later. It returns those that it has added.
func (c Client) ExpectIssued(
	ctx context.Context, folder *Folder, cores []string, patience time.Duration,
) (added []string, err error) {
	issued, err := folder.receivers()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(patience, callTimeout))
	defer cancel()
	for {
		// A core that has made a change, even an empty one, knows of all retirements.
		for _, o := range c.ChangeRoster(ctx, cores, &v1.ChangeRosterRequest{}) {
			err = o.Err
			if err == nil {
				added, err = c.expectAt(ctx, o.Address, issued)
			}
			if err == nil {
				return added, nil
			}
		}
		if wake.After(ctx, listGrace) != nil {
			return nil, errors.Join(err, ctx.Err())
		}
	}
}

func (c Client) expectAt(ctx context.Context, core string, receivers []string) ([]string, error) {
	lacked, err := c.unexpected(ctx, core, receivers)
	if err == nil {
		err = c.ChangeRoster(ctx, []string{core}, &v1.ChangeRosterRequest{Expect: lacked, Issued: true})[0].Err
	}
	if err != nil {
		return nil, err
	}
	retired, err := c.unexpected(ctx, core, lacked)
	return slices.DeleteFunc(lacked, func(name string) bool { return slices.Contains(retired, name) }), err
}

// unexpected returns those of some receivers that a core's roster lacks, or has as retired.
func (c Client) unexpected(ctx context.Context, core string, receivers []string) ([]string, error) {
	client := c.httpClient(identity.Core)
	defer client.CloseIdleConnections()
	view, err := tidewaterv1connect.NewFleetServiceClient(client, "https://"+core, connect.WithReadMaxBytes(maxFleetBytes)).
		Fleet(ctx, connect.NewRequest(&v1.FleetRequest{}))
	if err != nil {
		return nil, cause(err)
	}
	expected := map[string]bool{}
	for _, entry := range view.Msg.GetRoster() {
		if entry.GetSubscription() == "" {
			expected[entry.GetReceiver()] = metadata.Generation(entry.GetGeneration()).Expected()
		}
	}
	return slices.DeleteFunc(slices.Clone(receivers), func(name string) bool { return expected[identity.FoldName(name)] }), nil
}

// receivers returns the names that may be those of receivers with valid credentials. Without a readable file, it goes by the note of the issue.
func (f *Folder) receivers() ([]string, error) {
	names, err := f.holders(func(c identity.Certificate) bool { return c.Role == identity.Receiver && !c.Expired() })
	if err != nil {
		return nil, err
	}
	noted, err := f.issues()
	if err != nil {
		return nil, err
	}
	pem, err := f.Revocations()
	if err != nil {
		return nil, err
	}
	revocations, err := identity.ReadRevocations(pem)
	files, _ := f.names() // holders has found them readable, or absent
	for _, name := range files {
		if _, _, unreadable := f.certificate(name); unreadable == nil {
			delete(noted, identity.FoldName(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(noted)) {
		last := noted[name] // An early release noted no role.
		if cmp.Or(last.Role, identity.Receiver) == identity.Receiver && revocations[name].UpTo < last.Time.UnixNano() {
			names = append(names, name)
		}
	}
	return names, err
}

// holders returns the names of some of those whose credentials are not revoked. Renew reports a damaged file.
func (f *Folder) holders(wanted func(identity.Certificate) bool) ([]string, error) {
	names, err := f.names()
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A folder that was rebuilt may have no credentials.
		return nil, err
	}
	revoked, err := f.Revoked(names)
	return slices.DeleteFunc(names, func(name string) bool {
		_, c, err := f.certificate(name)
		return err != nil || !wanted(c) || revoked[name]
	}), err
}
