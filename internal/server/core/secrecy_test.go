package core_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

func TestCompressedSizesTellNothingOfAnotherClientsCommand(t *testing.T) {
	command := func() string { return strings.Repeat("route ", 100) + rand.Text() + rand.Text() + rand.Text() }
	secret := command()
	size := func(guess string) int {
		body := stream.AppendCommand(stream.AppendSender(nil, 1, "ada", nil), 1, nil, []byte(secret))
		body = stream.AppendCommand(stream.AppendSender(body, 2, "eve", nil), 1, nil, []byte(guess))
		return len(new(compress.Compressor).Append(nil, body, compress.Tight))
	}
	var failure error
	if right, wrong := size(secret), size(command()); right+16 < wrong {
		failure = fmt.Errorf("a block has %d bytes with the right guess, and %d with a wrong one", right, wrong)
	}
	knownbug.Always(t, "Compression lets a client test guesses at others' commands",
		"a block has * bytes with the right guess, and * with a wrong one", failure)
}

func TestACommandIsSecretOnDiskAndFromClientsOfOtherKeys(t *testing.T) {
	const title = "Commands are not kept secret from other clients, or on disk"
	virtual.Test(t, func(t *testing.T) {
		c, secret := newCluster(t, 1), []byte(rand.Text())
		_, err := c.dial().SubmitKeyed(c.ctx, "west/7", secret)
		c.must(err)
		var onDisk, read error
		for name, data := range c.disks[0].Snapshot(dataDir) {
			if bytes.Contains(data, secret) {
				onDisk = errors.New("it stands in " + name)
			}
		}
		knownbug.Always(t, title, "it stands in *", onDisk)
		file := filepath.Join(t.TempDir(), "east.pem")
		pem, err := c.authority.Issue(identity.Request{Role: identity.Client, Name: "east", Allow: []string{"east/"}})
		c.must(errors.Join(err, os.WriteFile(file, pem, 0o600)))
		east, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: file, Addresses: c.addresses}, coretest.SubscriberOn(c.net))
		c.must(err)
		defer func() { _ = east.Close() }()
		if got, _ := c.first(east.Reader, tidewater.From(1)); bytes.Equal(got.Data, secret) {
			read = errors.New("a client of other keys has read it")
		}
		knownbug.Always(t, title, "a client of other keys has read it", read)
	})
}
