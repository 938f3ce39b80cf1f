package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// credentialsCommand has what a holder runs on its own machine.
type credentialsCommand struct {
	Request requestCommand `cmd:"" help:"Make a key, and print a request for \"tidewater issue --request\"."`
	Install installCommand `cmd:"" help:"Add to that key what the authority has issued."`
	Fetch   fetchCommand   `cmd:"" help:"Write a renewed certificate into a file, for a program without the Go package."`
}

type holderFlag struct {
	Credentials string `help:"The holder's credentials file." required:"" type:"path" placeholder:"FILE" env:"TIDEWATER_CREDENTIALS"`
}

// requestFlag is for a command that issues credentials.
type requestFlag struct {
	Request []string `help:"A file of one or more requests from \"tidewater credentials request\". Their keys are certified, and the authority makes none." type:"path" placeholder:"FILE" noconfig:""`
}

type requestCommand struct {
	holderFlag
	Name string `arg:"" help:"The holder's name."`
}

func (c *requestCommand) Run(context.Context) error {
	if err := identity.CheckName(c.Name); err != nil {
		return err
	}
	key, err := bounded.ReadFile(c.Credentials, bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = identity.NewKeyFile()
		if err == nil {
			err = vfs.WriteFile(c.Credentials, key)
		}
	}
	if err != nil {
		return err
	}
	request, err := identity.NewRequest(c.Name, key)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Credentials, err)
	}
	_, err = os.Stdout.Write(request)
	return err
}

type installCommand struct {
	holderFlag
	Issued string `arg:"" type:"path" help:"The file that the authority wrote for the request."`
}

func (c *installCommand) Run(context.Context) error {
	key, err := bounded.ReadFile(c.Credentials, bounded.Text)
	if err != nil {
		return err
	}
	issued, err := bounded.ReadFile(c.Issued, bounded.Text)
	if err != nil {
		return err
	}
	credentials, err := identity.Join(issued, key)
	if err != nil {
		return fmt.Errorf("cannot add %s to %s: %w", c.Issued, c.Credentials, err)
	}
	return c.rewrite(credentials)
}

func (f holderFlag) rewrite(credentials *identity.Credentials) error {
	err := vfs.RewriteFile(f.Credentials, credentials.File())
	if err == nil {
		f.describe(credentials.Self())
	}
	return err
}

func (f holderFlag) describe(self identity.Peer) {
	fmt.Printf("%s has the credentials of %s, until %s\n", f.Credentials, self, self.Expiry.Format(time.RFC3339))
}

type fetchCommand struct {
	holderFlag
	Cores addresses `help:"The cores' addresses." placeholder:"HOST:PORT,..." env:"TIDEWATER_CORES"`
	Node  addresses `help:"Receivers to ask first." placeholder:"HOST:PORT,..."`
}

func (c *fetchCommand) Run(ctx context.Context) error {
	credentials, err := identity.Load(c.Credentials)
	if err != nil {
		return err
	}
	had, answered := credentials.Self(), false
	err = errors.New("give --cores or --node")
	for _, address := range slices.Concat(c.Node, c.Cores) {
		err = transport.NewEndpoint(credentials, nil).FetchRenewal(ctx, address, had)
		if credentials.Self().Renews(had) {
			return c.rewrite(credentials)
		}
		answered = answered || err == nil
	}
	if !answered {
		return err
	}
	c.describe(had)
	if had.RenewalDue(time.Now()) {
		return fmt.Errorf("they are due, and not renewed; at the authority, run tidewater renew %s", had.Name)
	}
	return nil
}
