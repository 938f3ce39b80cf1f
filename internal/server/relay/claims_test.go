package relay

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

func TestABlocksLaterPiecesTakeTheSealThatWasChecked(t *testing.T) {
	cluster := identitytest.New(t, 3)
	own := cluster.Credentials(identity.Receiver, "receiver")
	n, err := node.New(node.Config{Credentials: own, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	r := &Relay{config: Config{Node: n}}

	block := stream.Block{Header: stream.Header{Number: 1, FirstIndex: 1, Grain: stream.FinestGrain}, Body: make([]byte, 80<<10)}
	var cuts [2][]*stream.Piece
	for i := range cuts {
		core := cluster.Core(i)
		warrant, err := core.Warrant(core.StreamSigner().ID)
		if err := errors.Join(err, own.AddWarrant(warrant)); err != nil {
			t.Fatal(err)
		}
		_, cuts[i] = stream.Cut(core.StreamSigner(), stream.Epoch{Number: 1}, block, stream.Layout{Parts: block.Grain.PartsOf(len(block.Body))})
	}
	unsigned := *cuts[1][1]
	unsigned.Signature = stream.Signature{}
	for range 2 {
		if r.checkPiece(new(unsigned)) == nil {
			t.Fatal("a piece that nobody signed passes")
		}
	}
	if err := errors.Join(r.checkPiece(cuts[0][0]), r.checkPiece(&unsigned)); err != nil || unsigned.Seal != cuts[0][0].Seal {
		t.Fatalf("a later piece keeps a seal that was not checked: %v", err)
	}

	for what, alter := range map[string]func(*stream.Piece){
		"body":      func(p *stream.Piece) { p.Body = bytes.Repeat([]byte{1}, len(p.Body)) },
		"place":     func(p *stream.Piece) { p.Part++ },
		"header":    func(p *stream.Piece) { p.Count++ },
		"epoch":     func(p *stream.Piece) { p.Epoch.Number++ },
		"layout":    func(p *stream.Piece) { p.Layout = stream.NewLayout(p.Parts, func(int) int { return 1 }) },
		"additions": func(p *stream.Piece) { p.Additions = "new" },
	} {
		forged := *cuts[0][2]
		if alter(&forged); r.checkPiece(&forged) == nil {
			t.Errorf("a piece with another %s passes", what)
		}
	}

	revocation, err := cluster.Revoke("core-1", time.Now())
	if _, addErr := own.AddRevocations(revocation); errors.Join(err, addErr) != nil {
		t.Fatal(err, addErr)
	}
	if err := r.checkPiece(cuts[0][3]); !errors.Is(err, identity.ErrLapsed) {
		t.Errorf("a revoked core's piece gets %v", err)
	}
	if want := cuts[1][4].Seal; r.checkPiece(cuts[1][4]) != nil || cuts[1][4].Seal != want {
		t.Error("a good piece takes a revoked core's seal")
	}
}
