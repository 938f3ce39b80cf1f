package revocation

// All revocations together can take a thin line many seconds, and a node has many connections. So an
// offer has only a few of them, and the digests of all. Whoever gets it asks for the buckets that
// differ, one at a time and in a random order. Its connections then share that work, and their own frames pass in between.

import (
	"encoding/binary"
	"encoding/pem"
	"errors"
	"math/rand/v2"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// The kinds of PEM block in a notice, besides revocations:
//
//	HAS    each bucket's digest: the XOR of the first 8 bytes of the SHA-256 of each name and its "up to"
//	WANTS  a bucket's number, in one byte
//	END    nothing; it follows that bucket's revocations
const (
	hasBlock   = "TIDEWATER HAS"
	wantsBlock = "TIDEWATER WANTS"
	endBlock   = "TIDEWATER END"
)

// atOnceBytes of revocations are sent unasked. That is about 20.
const atOnceBytes = 4 << 10

// errNoRoom ends a connection. The next one makes up for it.
var errNoRoom = errors.New("no room to send a revocation")

func offer(credentials *identity.Credentials, revocations []byte) []byte {
	digests, _ := binary.Append(nil, binary.LittleEndian, credentials.RevocationDigests()) // they have a fixed size
	return withBlock(revocations, hasBlock, digests)
}

func withBlock(text []byte, kind string, body []byte) []byte {
	return append(text[:len(text):len(text)], pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: body})...)
}

// exchange is one end of a connection. Only the goroutine that receives uses it.
type exchange struct {
	conn        *transport.Conn
	credentials *identity.Credentials
	learn       func([]byte) error
	// offered is the other end's latest word. A bucket is asked for, and sent, once for each digest.
	offered, asked, sent identity.Digests
	waiting              bool
	// idle is by how many its empty answers outnumber the others. Offers that cross a request explain a few.
	idle int
}

// NewConn starts framing on a session, and hands the revocations that come on it to learn, which adds them to credentials.
func NewConn(s *transport.Session, credentials *identity.Credentials, learn func(pem []byte) error) *transport.Conn {
	conn, _ := NewLearningConn(s, credentials, learn)
	return conn
}

// NewLearningConn is NewConn. Between two frames, learning tells whether revocations that were offered have yet to come.
func NewLearningConn(
	s *transport.Session, credentials *identity.Credentials, learn func(pem []byte) error,
) (_ *transport.Conn, learning func() bool) {
	e := &exchange{credentials: credentials, learn: learn}
	e.conn = transport.NewConn(s, e.receive)
	return e.conn, func() bool { return e.waiting }
}

func (e *exchange) receive(notice []byte) error {
	if err := e.learn(notice); err != nil {
		return err
	}
	for block, rest := pem.Decode(notice); block != nil; block, rest = pem.Decode(rest) {
		var err error
		switch block.Type {
		case hasBlock:
			_, err = binary.Decode(block.Bytes, binary.LittleEndian, &e.offered)
		case wantsBlock:
			err = e.answer(block.Bytes)
		case endBlock:
			e.waiting = false
		}
		if err != nil {
			return err
		}
	}
	return e.ask()
}

func (e *exchange) ask() error {
	own := e.credentials.RevocationDigests()
	for _, b := range rand.Perm(identity.Buckets) {
		if theirs := e.offered[b]; !e.waiting && theirs != 0 && theirs != own[b] && theirs != e.asked[b] {
			e.asked[b], e.waiting = theirs, true
			return e.send(withBlock(nil, wantsBlock, []byte{byte(b)}))
		}
	}
	return nil
}

func (e *exchange) answer(want []byte) error {
	if len(want) != 1 || want[0] >= identity.Buckets || e.idle > identity.Buckets {
		return transport.ErrMalformedFrame
	}
	var revocations []byte
	if b, own := int(want[0]), e.credentials.RevocationDigests(); own[b] != e.sent[b] {
		e.sent[b], revocations = own[b], e.credentials.RevocationsIn(b)
		e.idle--
	} else {
		e.idle++
	}
	return e.send(withBlock(revocations, endBlock, nil))
}

func (e *exchange) send(notice []byte) error {
	if !e.conn.SendNotice(notice) && e.conn.Err() == nil {
		return errNoRoom
	}
	return nil
}
