package stream_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

func keyedBlock(dataBytes int, keys ...string) stream.Block {
	b := stream.Block{Header: stream.Header{
		Format: stream.Format5, Number: 1, FirstIndex: 1, Count: uint64(len(keys)), Grain: stream.FinestGrain,
	}}
	b.Body = stream.AppendSender(nil, 1, "app", nil)
	for i, key := range keys {
		b.Body = stream.AppendCommand(b.Body, uint64(i+1), []byte(key), make([]byte, dataBytes))
	}
	return b
}

func depotKeys(count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprintf("depot/%04d/route/%d", 6*i, i*7919))
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(count, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

func TestABlockNeverLacksAKeyThatItHas(t *testing.T) {
	signer, _ := keys(1)
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		all, stretch := make([]string, 1+random.IntN(400)), 1+random.IntN(28)
		for i := range all {
			for range random.IntN(10) {
				all[i] += strings.Repeat(string(rune('a'+random.IntN(3))), stretch)
			}
		}
		block := stream.Sign(signer, stream.Epoch{}, keyedBlock(random.IntN(2)*random.IntN(1000), all...))
		if len(block.Keys) > 300+len(block.Body)/64 {
			t.Fatalf("a block of %d bytes has a list of %d", len(block.Body), len(block.Keys))
		}
		for _, key := range all {
			for _, prefix := range []string{key, key[:random.IntN(len(key)+1)]} {
				if block.Lacks(stream.Prefixes{"x", prefix}.Selection()) {
					t.Fatalf("a block with the key %q lacks %q", key, prefix)
				}
			}
		}
	}
}

func TestABlockLacksTheKeysOfOtherDepots(t *testing.T) {
	signer, _ := keys(1)
	block := stream.Sign(signer, stream.Epoch{}, keyedBlock(1000, depotKeys(400)...))
	for depot := range 2400 {
		if lacks := block.Lacks(stream.Prefixes{fmt.Sprintf("depot/%04d/", depot)}.Selection()); lacks != (depot%6 != 0) {
			t.Errorf("it lacks depot %d: %v", depot, lacks)
		}
	}
	plain := stream.Sign(signer, stream.Epoch{}, keyedBlock(10, "", ""))
	if plain.Additions != "" || !plain.Lacks(stream.Prefixes{"d"}.Selection()) || plain.Lacks(stream.Selection{}) {
		t.Errorf("a block without keys has the additions %q, or lacks the wrong ones", plain.Additions)
	}
}

func TestNoRelayCanChangeAKeyList(t *testing.T) {
	signer, key := keys(1)
	block := keyedBlock(1000, depotKeys(100)...)
	layout := stream.Layout{Parts: block.Grain.PartsOf(len(block.Body))}
	var row []byte
	for part := range slices.Chunk(block.Body, block.Grain.PartBytes()) {
		row = new(compress.Compressor).Append(row, part, compress.Light)
	}
	_, plain := stream.Cut(signer, stream.Epoch{}, block, layout)
	_, compressed := stream.CutCompressed(signer, stream.Epoch{}, block, layout, row)
	for _, first := range []*stream.Piece{plain[0], compressed[0]} {
		for _, list := range []stream.KeyList{first.Keys, "", "\x00\x00\x00\x02x"} {
			sent := *first
			sent.Keys = list
			outline := checkPiece(key, encodePiece(first)).Outline()
			outline.Keys = list
			outline = stream.ReadOutline(codec.NewReader(outline.AppendOutline(nil)), stream.Prefixes{"other"}.Selection())
			piecePasses, genuine := checkPiece(key, encodePiece(&sent)) != nil, list == first.Keys
			if piecePasses != genuine || outline.Verify(key) != genuine {
				t.Errorf("with the list %.20q the piece passes: %v, and the outline: %v", list, piecePasses, outline.Verify(key))
			}
		}
	}
}

func TestAnExcerptYieldsTheSelectedCommandsOrFails(t *testing.T) {
	signer, key := keys(1)
	random := rand.New(rand.NewPCG(1, 1))
	prefixes := stream.Prefixes{"7", "12"}
	selected := func(s *stream.Signed) map[uint64]stream.Command {
		all := map[uint64]stream.Command{}
		for index, c := range s.Commands {
			if prefixes.Select(c.Key) {
				all[index] = c
			}
		}
		return all
	}
	read := func(wire []byte) (*stream.Signed, bool) {
		r := codec.NewReader(wire)
		s := stream.ReadOutline(r, prefixes.Selection())
		return s, r.Close() == nil && s.Verify(key)
	}
	for range 20 {
		block := keyedBlock(random.IntN(100_000)+25_000, "1", "7")
		for range random.IntN(100) {
			data := make([]byte, random.IntN(1<<random.IntN(16)))
			_, _ = rand.NewChaCha8([32]byte{byte(block.Count)}).Read(data)
			block.Body = stream.AppendSender(block.Body, stream.ClientID(block.Count), fmt.Sprint("app-", block.Count), nil)
			block.Body = stream.AppendCommand(block.Body, 1, fmt.Append(nil, random.IntN(30)), data)
			block.Count++
		}
		whole := stream.Sign(signer, stream.Epoch{}, block)
		wire := whole.AppendExcerpt(nil, prefixes.Selection())
		if got, ok := read(wire); !ok || !reflect.DeepEqual(selected(got), selected(whole)) {
			t.Fatalf("the excerpt of %d bytes passes: %v, or has other commands", len(block.Body), ok)
		}
		for range 100 {
			forged, at := slices.Clone(wire), random.IntN(min(len(wire), 1<<random.IntN(20)))
			forged[at] ^= 1 << random.IntN(8)
			got, passes := read(forged) // A number has several encodings, so a change may change nothing.
			changedPasses := passes && (got.Header != whole.Header || !reflect.DeepEqual(selected(got), selected(whole)))
			if _, cutPasses := read(wire[:at]); changedPasses || cutPasses {
				t.Fatalf("an excerpt passes that is changed or cut at byte %d", at)
			}
		}
		whole.Body = bytes.Replace(whole.Body, []byte("\x02\x017"), []byte("\x02\x018"), 1)
		if _, ok := read(whole.AppendExcerpt(nil, prefixes.Selection())); ok {
			t.Fatal("an excerpt passes that gives a command another key")
		}
	}
}

func BenchmarkSignWithKeys(b *testing.B) {
	signer, _ := keys(1)
	for name, all := range map[string][]string{"none": make([]string, 400), "400": depotKeys(400)} {
		b.Run(name, func(b *testing.B) {
			block := keyedBlock(1000, all...)
			for b.Loop() {
				stream.Sign(signer, stream.Epoch{}, block)
			}
			b.ReportMetric(float64(len(stream.Sign(signer, stream.Epoch{}, block).Keys)), "list-bytes")
		})
	}
}

func TestTheLongestKeyListsCanBeRead(t *testing.T) {
	signer, key := keys(1)
	var all []string
	for i := range 5500 {
		all = append(all, fmt.Sprintf("%04d", i))
	}
	longest := 0
	for count := 5230; count < 5280; count++ { // the list reaches its bound, and then lists less of each key
		block := keyedBlock(200, all[:count]...)
		layout := stream.Layout{Parts: block.Grain.PartsOf(len(block.Body))}
		_, pieces := stream.Cut(signer, stream.Epoch{}, block, layout)
		longest = max(longest, len(pieces[0].Keys))
		if checkPiece(key, encodePiece(pieces[0])) == nil {
			t.Fatalf("no node takes the first piece of %d commands, whose list has %d bytes", count, len(pieces[0].Keys))
		}
	}
	if longest < stream.MaxKeyListBytes-64 {
		t.Errorf("the longest list has only %d bytes", longest)
	}
}

func TestASelectionSelectsWhatItsPrefixesDo(t *testing.T) {
	signer, _ := keys(1)
	random := rand.New(rand.NewPCG(1, 1))
	words := func(most, letters int) []string {
		all := make([]string, random.IntN(most+1))
		for i := range all {
			for range letters/2 + random.IntN(letters) {
				all[i] += string(rune('a' + random.IntN(3)))
			}
		}
		return all
	}
	for range 2000 {
		prefixes, all := stream.Prefixes(words(20, 1+random.IntN(8))), append(words(20, 8), "a")
		selection, selectsAny := prefixes.Selection(), false
		for _, key := range all {
			want := prefixes.Select([]byte(key))
			if selectsAny = selectsAny || want; selection.Select([]byte(key)) != want {
				t.Fatalf("%q select %q: %v, but not as a selection", prefixes, key, want)
			}
		}
		block := stream.Sign(signer, stream.Epoch{}, keyedBlock(0, all...))
		eachLacks := len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(p string) bool { return !block.Lacks(stream.Prefixes{p}.Selection()) })
		if lacks := block.Lacks(selection); lacks && selectsAny || !lacks && eachLacks {
			t.Fatalf("a block of %q lacks %q: %v", all, prefixes, lacks)
		}
	}
}

func BenchmarkLacksManyPrefixes(b *testing.B) {
	signer, _ := keys(1)
	block := stream.Sign(signer, stream.Epoch{}, keyedBlock(1000, depotKeys(150)...))
	var prefixes stream.Prefixes
	for i := range stream.MaxPrefixes {
		prefixes = append(prefixes, fmt.Sprintf("depot/%04d/", 3*i+1))
	}
	selection := prefixes.Selection()
	for b.Loop() {
		block.Lacks(selection)
	}
}
