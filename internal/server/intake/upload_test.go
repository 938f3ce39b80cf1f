package intake_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

const testUploadPatience = time.Second

func TestAHungUploadGivesItsMemoryBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.cores[0].SetUploadPatience(testUploadPatience)
	id, d := c.registered().ID(), c.door()
	c.serve()
	idle := d.service(identity.Client, "app", connect.WithGRPC()).Pipeline(t.Context())
	defer func() { _, _ = idle.CloseRequest(), idle.CloseResponse() }()
	if err := idle.Send(&v1.PipelineRequest{}); err != nil {
		t.Fatal(err)
	}

	credentials := d.Credentials(identity.Client, "app")
	old, err := tls.Dial("tcp", d.address, credentials.ClientTLS([]identity.Role{identity.Core}, "http/1.1"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = old.Close() }()
	_, _ = io.WriteString(old, "POST "+tidewaterv1connect.SubmitServiceSubmitProcedure+" HTTP/1.1\r\nHost: core\r\n"+
		"Content-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\n")
	_ = old.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := old.Read(make([]byte, 1)); err != nil {
		t.Fatalf("the call got no answer: %v", err)
	}

	never, hung := io.Pipe()
	defer func() { _ = hung.Close() }()
	client := transport.HTTPClientUntil(t.Context(), credentials, nil, identity.Core)
	request, _ := http.NewRequestWithContext(within(t, time.Minute), http.MethodPost, "https://"+d.address+tidewaterv1connect.SubmitServicePipelineProcedure,
		struct {
			io.Reader
			io.Closer
		}{io.MultiReader(strings.NewReader("\x00\x00\x10\x00\x00"), never), never})
	request.Header.Set("Content-Type", "application/grpc")
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	c.awaitClaims("all is given back", func(bytes, _ int) bool { return bytes == 0 })

	if err := commitFirst(idle, id, nil); err != nil {
		t.Errorf("a call that was silent between messages: %v", err)
	}
}

func TestCommandsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	id, d := c.registered().ID(), c.door()
	c.serve()
	for _, codec := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		for count, refused := range map[int]bool{sequencer.RetryWindow: false, 2 * sequencer.RetryWindow: true} {
			call := d.service(identity.Client, "app", codec).Pipeline(t.Context())
			_ = call.Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Ping: true, Commands: make([][]byte, count)})
			_, err := call.Receive()
			if (err != nil) != refused || refused && (connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "unmarshal")) {
				t.Errorf("%d commands: %v", count, err)
			}
			_, _ = call.CloseRequest(), call.CloseResponse()
		}
	}
	wire, _ := proto.Marshal(&v1.PipelineRequest{Commands: make([][]byte, 1<<20)})
	var request v1.PipelineRequest
	if err := submit.Unmarshal(wire, &request); !errors.Is(err, submit.ErrTooManyCommands) || len(request.GetCommands()) > 0 {
		t.Errorf("got %d commands and %v", len(request.GetCommands()), err)
	}
}
