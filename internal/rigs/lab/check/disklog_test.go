package check

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/stream/compress"
)

func TestAMarkIsFoundInACompressedWrite(t *testing.T) {
	out, err := newRecorder(t.TempDir(), 0, diskFile)
	if err != nil {
		t.Fatal(err)
	}
	log, text := &diskLog{out: out}, []byte{}
	defer func() { _ = log.close() }()
	for i := range 5000 {
		text = append(text, "0123456789abcdef"[i*i*i/97%16])
	}
	marked := slices.Concat(text[:100], []byte(markMagic+"12345678"), text)
	for level := range compress.Tight + 1 {
		if !log.wrote(1, []byte("head"), new(compress.Compressor).Append(nil, marked, level)) {
			t.Errorf("level %d hides a mark", level)
		}
		if log.wrote(1, new(compress.Compressor).Append(nil, text, level)) {
			t.Errorf("level %d makes up a mark", level)
		}
	}
	if row := new(compress.Compressor).Append(nil, marked, compress.Tight); log.wrote(1, row[:len(row)-1]) {
		t.Error("a mark counts in bytes that do not decompress")
	}
}
