package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"strings"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/apps/leaseapi"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type publishCommand struct {
	clusterFlags
	File        string        `arg:"" help:"The state, of up to 4 GiB, or - for standard input. A pipe needs --sha256." type:"path"`
	Application string        `help:"Whose state it is. Only readers that give this name load it. Without it, the snapshot goes to the unnamed line, which no replica loads." placeholder:"NAME"`
	Index       uint64        `help:"The last command that the state includes." required:"" placeholder:"N"`
	Epoch       uint64        `help:"That command's epoch, as \"tidewater tail --json\" prints it." required:"" placeholder:"N"`
	Proof       string        `help:"That command's proof, likewise. With it, the snapshot is taken in any history that has the same commands, and in no other."`
	SHA256      digest        `name:"sha256" help:"The state's SHA-256. A state with another is refused as cut short." placeholder:"HEX"`
	Yes         bool          `help:"Go on even if this replaces the lease service's table, or nothing shows that the table is right. Without it, a terminal is asked, and a script fails."`
	AllowEmpty  bool          `help:"Publish a state of 0 bytes, which is otherwise taken for a failed export."`
	Timeout     time.Duration `help:"How long to keep trying." default:"1h"`
}

func (c *publishCommand) Run(ctx context.Context) error {
	cluster, err := c.resolve(devcluster.Client)
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	file := os.Stdin
	if c.File != "-" {
		file, err = os.Open(c.File)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
	}
	state, err := c.wholeState(file)
	if err == nil && c.Application == identity.Leases {
		state, err = c.checkedTable(ctx, state)
	}
	if err != nil {
		return err
	}
	credentials, err := cluster.load(cluster.cores)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	publisher := publish.Publisher{Credentials: credentials, Cores: cluster.cores, Logger: stderrLogger(), RefuseEmpty: !c.AllowEmpty}
	s, err := publisher.Publish(ctx, c.Application, subscribe.Position{Index: min(c.Index, 1<<63) + 1, Epoch: c.Epoch, Proof: c.Proof}, state)
	if errors.Is(err, publish.ErrEmpty) {
		return fmt.Errorf("%w; see whether its export has failed, or add --allow-empty", err)
	} else if err != nil {
		return err
	}
	fmt.Printf("published the snapshot at index %d: %d bytes, SHA-256 %x\n", s.Index, s.Size, s.Hash)
	return nil
}

// checkedTable returns a table of leases, unless it differs from the cluster's others. It asks if that is not known.
func (c *publishCommand) checkedTable(ctx context.Context, state io.Reader) (io.Reader, error) {
	text, err := io.ReadAll(state)
	if err != nil {
		return nil, err
	}
	report, err := c.survey(ctx)
	if err != nil {
		return nil, err
	}
	var warnings []string
	if len(report.Line(identity.Leases).GetSnapshots()) > 0 {
		warnings = append(warnings, "this replaces the table of leases that is published; a lease that it lacks can then be granted a second time")
	}
	if err := c.compareTable(ctx, report, text); errors.Is(err, leaseapi.ErrNoWitness) {
		warnings = append(warnings, err.Error()+"; unless it is a Go replica's at this index, or no program has ever asked for a lease, "+
			"a name can get two holders")
	} else if err != nil {
		return nil, fmt.Errorf("nothing was published: %w", err)
	}
	if len(warnings) > 0 {
		err = confirm(ctx, strings.Join(warnings, "; and "), c.Yes)
	}
	return bytes.NewReader(text), err
}

func (c *publishCommand) compareTable(ctx context.Context, report admin.Report, text []byte) error {
	switch {
	case report.Voting == 0:
		return errors.New("no core that votes has answered; see tidewater status")
	case c.Index > report.LastIndex:
		return fmt.Errorf("%w: the last is %d", tidewater.ErrSnapshotAhead, report.LastIndex)
	}
	cluster, err := c.resolve(devcluster.Client)
	if err != nil {
		return err
	}
	source, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: cluster.credentials, Addresses: cluster.cores})
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	var others []string
	for _, line := range report.SnapshotLines() {
		if name := line.GetApplication(); name != "" && name != identity.Leases {
			others = append(others, name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return leaseapi.CheckTable(ctx, source, others, text, c.Index)
}

// wholeState returns a reader of the file that ends without an error only where the state does.
// A pipe's end proves nothing: it comes also when the producer dies.
func (c *publishCommand) wholeState(file *os.File) (io.Reader, error) {
	info, err := file.Stat()
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fmt.Errorf("%s is a folder; pack it into one file", c.File)
	case c.SHA256 == nil && info.Mode().IsRegular():
		return file, nil
	case c.SHA256 == nil:
		return nil, errors.New("nothing was published: the state is no plain file, and a pipe whose producer has died looks like a whole state; " +
			"write it to a file first, as in \"export > state && tidewater publish state\", or give its --sha256")
	case !info.Mode().IsRegular():
		return &hashedReader{file, sha256.New(), c.SHA256}, nil
	}
	// A file is checked ahead, so that it can still be sent more than once.
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(io.Discard, &hashedReader{io.NewSectionReader(file, offset, info.Size()-offset), sha256.New(), c.SHA256})
	return file, err
}

// digest is a flag's SHA-256.
type digest []byte

// UnmarshalText also takes a whole line of sha256sum.
func (d *digest) UnmarshalText(text []byte) (err error) {
	digits, _, _ := strings.Cut(strings.TrimSpace(string(text)), " ")
	*d, err = hex.DecodeString(digits)
	if err != nil || len(*d) != sha256.Size {
		return fmt.Errorf("%q is no SHA-256, which has 64 hexadecimal digits", text)
	}
	return nil
}

// hashedReader fails at its end, unless what it has read has the wanted hash.
type hashedReader struct {
	from io.Reader
	read hash.Hash
	want digest
}

func (r *hashedReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.read.Write(p[:n])
	if errors.Is(err, io.EOF) && !bytes.Equal(r.read.Sum(nil), r.want) {
		return n, fmt.Errorf("nothing was published: the state is cut short or changed, for its SHA-256 is %x, not %x", r.read.Sum(nil), r.want)
	}
	return n, err
}
