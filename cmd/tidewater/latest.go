package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/apps/latest"
	"tidewater.example/tidewater/internal/server/receiver"
)

// latestFlags have a receiver keep the latest command of each key.
type latestFlags struct {
	Latest             []string      `help:"Keep the latest command of every key that starts so, for \"tidewater get\" and LatestService. It may be repeated, and needs --data-dir." sep:"none" placeholder:"PREFIX"`
	LatestSnapshots    string        `help:"The application under whose name such views publish and load their snapshots." default:"latest" placeholder:"NAME" env:"TIDEWATER_LATEST_SNAPSHOTS"`
	LatestPublishEvery time.Duration `help:"How often to publish the view, if the credentials of --submit-as may. A trim goes no further than the last time." default:"10m" placeholder:"DURATION" env:"TIDEWATER_LATEST_PUBLISH_EVERY"`
}

// latestServer adds the service to a receiver, and returns it. It returns nil if none is wanted.
func (f latestFlags) latestServer(config *receiver.Config, submitAs string) (*latest.Server, error) {
	if len(f.Latest) == 0 {
		return nil, nil
	}
	if config.Node.DataDir == "" {
		return nil, errors.New("--latest needs --data-dir, where the view is kept")
	}
	server, err := latest.New(latest.Config{
		Prefixes: f.Latest, Dir: filepath.Join(config.Node.DataDir, latest.Name), Application: f.LatestSnapshots,
		Credentials: submitAs, PublishEvery: f.LatestPublishEvery, Logger: config.Node.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("--latest: %w", err)
	}
	config.Services = append(config.Services, server)
	return server, nil
}
