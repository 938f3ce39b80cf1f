package main

import (
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/apps/leaseapi"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/receiver"
)

// leaseFlags have a receiver serve leases.
type leaseFlags struct {
	Leases             string        `help:"Serve leases over gRPC and JSON, and submit their requests with this client's credentials file. --cores must then name cores." type:"path" placeholder:"FILE" env:"TIDEWATER_LEASES"`
	LeasesPublishEvery time.Duration `help:"How often to publish the table of leases, if those credentials may publish. A trim goes no further than the last time." default:"10m" placeholder:"DURATION" env:"TIDEWATER_LEASES_PUBLISH_EVERY"`
}

// leaseServer adds the service to a receiver, and returns it. It returns nil if none is wanted.
func (f leaseFlags) leaseServer(config *receiver.Config) (*leaseapi.Server, error) {
	if f.Leases == "" {
		return nil, nil
	}
	credentials, err := identity.Load(f.Leases)
	if err != nil {
		return nil, fmt.Errorf("--leases: %w", err)
	}
	self, every := credentials.Self(), f.LeasesPublishEvery
	switch {
	case self.Role != identity.Client && self.Role != identity.Operator:
		return nil, fmt.Errorf("--leases: the credentials are those of %s; to submit takes a client's", self)
	case every <= 0:
		return nil, errors.New("--leases-publish-every must be above 0")
	}
	server := leaseapi.New(leaseapi.Config{Credentials: f.Leases, Cores: config.Seeds, PublishEvery: every, Logger: config.Node.Logger})
	config.Services = append(config.Services, server)
	return server, nil
}
