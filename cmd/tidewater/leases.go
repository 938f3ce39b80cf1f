package main

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/apps/leaseapi"
	"tidewater.example/tidewater/internal/server/receiver"
)

// leaseFlags have a receiver serve leases.
type leaseFlags struct {
	Leases             string        `help:"Serve leases over gRPC and JSON, and submit their requests with this client's credentials file." type:"path" placeholder:"FILE" env:"TIDEWATER_LEASES"`
	LeasesPublishEvery time.Duration `help:"How often to publish the table of leases, if those credentials may publish. A trim goes no further than the last time." default:"10m" placeholder:"DURATION" env:"TIDEWATER_LEASES_PUBLISH_EVERY"`
}

// leaseServer adds the service to a receiver, and returns it. It returns nil if none is wanted.
func (f leaseFlags) leaseServer(config *receiver.Config) (*leaseapi.Server, error) {
	if f.Leases == "" {
		return nil, nil
	}
	if _, err := loadSubmitter("--leases", f.Leases); err != nil {
		return nil, err
	}
	every := f.LeasesPublishEvery
	if every <= 0 {
		return nil, errors.New("--leases-publish-every must be above 0")
	}
	server := leaseapi.New(leaseapi.Config{Credentials: f.Leases, Cores: config.Seeds, PublishEvery: every, Logger: config.Node.Logger})
	config.Services = append(config.Services, server)
	return server, nil
}
