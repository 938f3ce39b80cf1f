// Package libraries times libraries against the code that they could replace.
package libraries

import (
	"context"
	std "crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	circl "github.com/cloudflare/circl/sign/ed25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func BenchmarkVerify(b *testing.B) {
	public, private, _ := std.GenerateKey(nil)
	message := make([]byte, 64)
	signature := std.Sign(private, message)
	expanded, _ := voi.NewExpandedPublicKey(voi.PublicKey(public))
	for name, verify := range map[string]func() bool{
		"standard": func() bool { return std.Verify(public, message, signature) },
		"circl":    func() bool { return circl.Verify(circl.PublicKey(public), message, signature) },
		"voi":      func() bool { return voi.VerifyExpanded(expanded, message, signature) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !verify() {
					b.Fatal("refused")
				}
			}
		})
	}
}

func BenchmarkTransfer(b *testing.B) {
	const chunks = 1024
	type message = wrapperspb.BytesValue
	chunk, mux := make([]byte, 256<<10), http.NewServeMux()
	mux.HandleFunc("/plain", func(w http.ResponseWriter, _ *http.Request) {
		for range chunks {
			_, _ = w.Write(chunk)
		}
	})
	mux.Handle("/s/Read", connect.NewServerStreamHandler("/s/Read", func(_ context.Context, _ *connect.Request[message], s *connect.ServerStream[message]) error {
		for range chunks {
			_ = s.Send(&message{Value: chunk})
		}
		return nil
	}, connect.WithCompressMinBytes(1<<30)))
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	b.Run("plain", func(b *testing.B) {
		b.SetBytes(int64(chunks * len(chunk)))
		for b.Loop() {
			answer, _ := server.Client().Get(server.URL + "/plain")
			if n, _ := io.CopyBuffer(struct{ io.Writer }{io.Discard}, answer.Body, make([]byte, len(chunk))); n != int64(chunks*len(chunk)) {
				b.Fatal(n)
			}
		}
	})
	b.Run("connect", func(b *testing.B) {
		b.SetBytes(int64(chunks * len(chunk)))
		client := connect.NewClient[message, message](server.Client(), server.URL+"/s/Read")
		for b.Loop() {
			s, _ := client.CallServerStream(b.Context(), connect.NewRequest(&message{}))
			n := 0
			for s.Receive() {
				n++
			}
			if n != chunks {
				b.Fatal(n)
			}
		}
	})
}
