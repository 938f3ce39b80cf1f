package main

import (
	"fmt"

	"tidewater.example/tidewater/internal/apps/gateway"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/receiver"
)

// gatewayFlags give a receiver a client's credentials.
type gatewayFlags struct {
	SubmitAs string `help:"Take submits, sessions and await from applications, and pass them on with this client's credentials file." type:"path" placeholder:"FILE" env:"TIDEWATER_SUBMIT_AS"`
}

// submitter returns the credentials, or nil if there are none.
func (f gatewayFlags) submitter() (*identity.Credentials, error) {
	if f.SubmitAs == "" {
		return nil, nil
	}
	return loadSubmitter("--submit-as", f.SubmitAs)
}

// addGateway adds the service to a receiver, if it is wanted, and returns what ends it.
func (f gatewayFlags) addGateway(config *receiver.Config) (end func(), err error) {
	if credentials, err := f.submitter(); credentials == nil {
		return func() {}, err
	}
	server := gateway.New(f.SubmitAs)
	config.Services = append(config.Services, server)
	return server.Close, nil
}

// loadSubmitter loads the file that a flag names, and refuses credentials that may not submit.
func loadSubmitter(flag, file string) (*identity.Credentials, error) {
	credentials, err := identity.Load(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	if self := credentials.Self(); self.Role != identity.Client && self.Role != identity.Operator {
		return nil, fmt.Errorf("%s: the credentials are those of %s; to submit takes a client's", flag, self)
	}
	return credentials, nil
}
