package admin

// A restored roster lacks the receivers that joined after the backup. Only the authority still knows of those.

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
)

// ExpectIssued has the roster expect each receiver that has valid credentials in a folder, unless it was retired.
// It returns those that the roster lacked.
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
				added, err = c.expectUnlisted(ctx, o.Address, issued)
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

func (c Client) expectUnlisted(ctx context.Context, core string, receivers []string) ([]string, error) {
	client := c.httpClient(identity.Core)
	defer client.CloseIdleConnections()
	view, err := tidewaterv1connect.NewFleetServiceClient(client, "https://"+core, connect.WithReadMaxBytes(maxFleetBytes)).
		Fleet(ctx, connect.NewRequest(&v1.FleetRequest{}))
	if err != nil {
		return nil, cause(err)
	}
	listed := map[string]bool{}
	for _, entry := range view.Msg.GetRoster() {
		listed[entry.GetReceiver()] = true
	}
	unlisted := slices.DeleteFunc(slices.Clone(receivers), func(name string) bool { return listed[identity.FoldName(name)] })
	request := &v1.ChangeRosterRequest{Expect: unlisted, Issued: true}
	return unlisted, c.ChangeRoster(ctx, []string{core}, request)[0].Err
}

// receivers returns the names of those whose credentials are neither revoked nor expired.
func (f *Folder) receivers() ([]string, error) {
	return f.holders(func(c identity.Certificate) bool { return c.Role == identity.Receiver && !c.Expired() })
}

// holders returns the names of some of those whose credentials are not revoked. Renew reports a damaged file.
func (f *Folder) holders(wanted func(identity.Certificate) bool) ([]string, error) {
	names, _ := f.names() // A folder that was rebuilt may have no credentials.
	revoked, err := f.Revoked(names)
	return slices.DeleteFunc(names, func(name string) bool {
		_, c, err := f.certificate(name)
		return err != nil || !wanted(c) || revoked[name]
	}), err
}
