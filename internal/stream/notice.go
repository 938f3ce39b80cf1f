package stream

import "tidewater.example/tidewater/internal/codec"

// tentativeDomain signs a block that is proposed and may never be decided.
const tentativeDomain = "tidewater maybe 2\x00"

// Notice is a decided block with a hash in place of its body. Its signature is the
// block's own, so it turns tentative pieces with that hash into decided ones.
type Notice struct {
	Signed
	Root Hash
}

// Notice returns that of a piece which was cut here or has been verified.
func (p *Piece) Notice() *Notice {
	n := &Notice{Signed: p.Signed, Root: p.checked}
	n.Body = nil
	return n
}

// Decide returns a tentative piece as a decided one, or nil if the notice is of another block.
func (n *Notice) Decide(p *Piece) *Piece {
	if n.Tentative || p.checked != n.Root || p.Header != n.Header || p.Epoch != n.Epoch || p.Parts != n.Parts || p.skips != n.skips {
		return nil
	}
	decided := *p
	decided.Tentative, decided.Seal = false, n.Seal
	return &decided
}

// Verify reports whether the holder of key signed this block as decided.
func (n *Notice) Verify(key *Key) bool {
	return !n.Tentative && key.verify(n.statement(n.Root), &n.Signature)
}

// Append appends the encoding.
func (n *Notice) Append(b []byte) []byte { return append(n.AppendHead(b), n.Root[:]...) }

// ReadNotice does not verify.
func ReadNotice(r *codec.Reader) *Notice {
	n := &Notice{Signed: readHead(r)}
	copy(n.Root[:], r.Take(len(n.Root)))
	return n
}
