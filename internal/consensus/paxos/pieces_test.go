package paxos

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// largeLog has the same large body in each of its two blocks.
type largeLog struct {
	evenLog
	body, row []byte
}

// newLargeLog returns one whose body is half noise.
func newLargeLog(seed byte) largeLog {
	body := make([]byte, 20*pieceBytes+7)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body[:len(body)/2]) // It cannot fail.
	return largeLog{evenLog: evenLog{last: 2}, body: body}
}

func (l largeLog) compressed() largeLog {
	l.row = new(compress.Compressor).Append(nil, l.body, compress.Tight)
	return l
}

func (l largeLog) ReadBlock(number uint64) (stream.Block, error) {
	return stream.Block{Header: stream.Header{Number: number}, Body: l.body, Runs: compress.RunsOf(l.row)}, nil
}

// sent moves a feed, and returns what that sends, as it is read from the wire.
func sent(t *testing.T, f *Feed, log History, request FetchBlocks) (messages []Message) {
	t.Helper()
	f.Move(request)
	for {
		m, err := f.Next(log, 0)
		if m == nil && err == nil {
			return messages
		}
		if err == nil {
			payload, _ := Payload(m)
			m, err = Decode(append(m.Append(nil), payload...))
		}
		if err != nil {
			t.Fatal(err)
		}
		messages = append(messages, m)
	}
}

// firstInPieces returns those of a log's first block.
func firstInPieces(t *testing.T, log largeLog) (pieces []BlockPiece) {
	t.Helper()
	log.last = 1
	for _, m := range sent(t, new(Feed), log, FetchBlocks{From: 1, WindowBytes: 2 * len(log.body), Pieces: true}) {
		pieces = append(pieces, m.(BlockPiece))
	}
	return pieces
}

func newTransfer() *transfer {
	return &transfer{early: map[uint64]stream.Block{}, partial: map[uint64]*joiner{}}
}

func TestALargeBlockGoesWholeUnlessPiecesAreAskedForAndTheWindowIsSmall(t *testing.T) {
	for request, whole := range map[FetchBlocks]bool{
		{From: 1, WindowBytes: 1}:                            true,
		{From: 1, WindowBytes: maxWindowBytes, Pieces: true}: true,
		{From: 1, WindowBytes: 1, Pieces: true}:              false,
	} {
		messages := sent(t, new(Feed), newLargeLog(1), request)
		if _, got := messages[0].(Block); got != whole || len(messages) != 2 {
			t.Errorf("%+v gets %d messages, the first a %T", request, len(messages), messages[0])
		}
	}
}

func TestTheLeastWindowBringsLargeBlocksAFewPiecesAtATime(t *testing.T) {
	for _, log := range []largeLog{newLargeLog(1), newLargeLog(1).compressed()} {
		var f Feed
		held := newTransfer()
		for next := uint64(1); next <= log.last; {
			messages := sent(t, &f, log, FetchBlocks{From: next, EarlyBytes: held.earlyBytes, WindowBytes: 1, Pieces: true})
			if len(messages) == 0 || len(messages) > 3 {
				t.Fatalf("%d messages are on their way, before block %d", len(messages), next)
			}
			for _, m := range messages {
				held.join(m.(BlockPiece))
			}
			block, whole := held.take(next)
			if !whole {
				continue
			}
			if next++; !bytes.Equal(block.Body, log.body) || !bytes.Equal(block.Runs.Row(block.Body), log.row) {
				t.Errorf("block %d has other bytes", block.Number)
			}
		}
		if held.earlyBytes != 0 {
			t.Errorf("%d bytes count as held", held.earlyBytes)
		}
	}
}

func TestPiecesMayComeInAnyOrderAndMoreThanOnce(t *testing.T) {
	log := newLargeLog(1)
	pieces := firstInPieces(t, log)
	pieces = slices.Concat(pieces, pieces)
	for seed := range uint64(20) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
		held := newTransfer()
		for _, piece := range pieces {
			held.join(piece)
		}
		if block, _ := held.take(1); !bytes.Equal(block.Body, log.body) || held.earlyBytes != 0 {
			t.Errorf("seed %d gives %d bytes, and leaves %d", seed, len(block.Body), held.earlyBytes)
		}
	}
}

func TestPiecesOfDifferentPayloadsMakeNoBlock(t *testing.T) {
	one, another := firstInPieces(t, newLargeLog(1)), firstInPieces(t, newLargeLog(2))
	disguised := another[0]
	disguised.Whole = one[0].Whole
	for _, stranger := range []BlockPiece{another[0], disguised} {
		held := newTransfer()
		for _, piece := range append([]BlockPiece{stranger}, one[1:]...) {
			held.join(piece)
		}
		if _, whole := held.take(1); whole {
			t.Error("they are joined")
		}
	}
}

func TestAFeedDropsTheRestOfABlockThatHasComeFromElsewhere(t *testing.T) {
	var f Feed
	log := newLargeLog(1)
	sent(t, &f, log, FetchBlocks{From: 1, WindowBytes: 1, Pieces: true})
	next := sent(t, &f, log, FetchBlocks{From: 2, WindowBytes: 1, Pieces: true})[0].(BlockPiece)
	if next.Whole.Header.Number != 2 || next.Offset != 0 {
		t.Errorf("it goes on in block %d, at %d", next.Whole.Header.Number, next.Offset)
	}
}

func TestTheBlocksAfterACheckpointGoInPiecesToo(t *testing.T) {
	log := newLargeLog(1)
	log.base, log.last = record.Rebase{Header: stream.Header{Number: 5}, Table: []byte{1}}, 9
	messages := sent(t, new(Feed), log, FetchBlocks{From: 1, WindowBytes: 1, Pieces: true})
	if _, inPieces := messages[1].(BlockPiece); !inPieces {
		t.Errorf("a %T follows the %T", messages[1], messages[0])
	}
}
