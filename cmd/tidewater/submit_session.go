package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
)

type sessionFlags struct {
	Session    *string `help:"Submit each command once, however often this runs: skip those that earlier runs under this name committed. Give the same input from its start." placeholder:"NAME" xor:"session"`
	SessionID  uint64  `help:"The session's id, as an earlier run printed it. Fail if the cores no longer have that session." placeholder:"ID"`
	EndSession *string `help:"Submit nothing, and delete this session." placeholder:"NAME" xor:"session"`
	Yes        bool    `help:"Do not ask before --end-session."`
}

// configure adds the session, if there is one.
func (f *sessionFlags) configure(config *submit.Config) error {
	if f.Session != nil {
		config.Session = &v1.OpenRequest{Session: *f.Session, Client: f.SessionID}
	} else if f.SessionID != 0 {
		return errors.New("--session-id needs --session")
	}
	return nil
}

// patience bounds one wait for the cores.
func (c *submitCommand) patience(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("gave up after %v without an answer", c.Timeout))
}

func (c *submitCommand) openSession(ctx context.Context, client *submit.Client) error {
	ctx, cancel := c.patience(ctx)
	defer cancel()
	err := client.Ready(ctx)
	if changed, is := errors.AsType[*tidewater.HistoryError](err); is {
		return fmt.Errorf("%w (--session-id %d)", err, changed.Client)
	}
	if err != nil {
		return fmt.Errorf("opening the session: %w", err)
	}
	fmt.Fprintf(os.Stderr, "session %s, id %d, goes on with command %d\n", *c.Session, client.ID(), client.LastSeq()+1)
	return nil
}

func (c *submitCommand) endSession(ctx context.Context, credentials string, cores []string) error {
	if len(c.Commands) > 0 || c.grouped() {
		return errors.New("--end-session takes no commands")
	}
	warning := fmt.Sprintf("The cores will forget which commands the session %s has committed.", *c.EndSession)
	if err := confirm(ctx, warning, c.Yes); err != nil {
		return err
	}
	ctx, cancel := c.patience(ctx)
	defer cancel()
	return tidewater.EndSession(ctx, credentials, cores, *c.EndSession)
}
