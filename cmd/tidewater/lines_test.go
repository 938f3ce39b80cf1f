package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestLinesAreReadAsSavedOrRefused(t *testing.T) {
	const text = "close depot 7\r\nöffne 🚚 上\r\n\r\nend"
	want := strings.Split(text, "\r\n")
	as := func(e encoding.Encoding) string { return must(e.NewEncoder().String(text))(t) }
	marked := as(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM))
	for name, c := range map[string]struct {
		input string
		want  []string
		err   error
	}{
		"UTF-8":                    {text, want, nil},
		"marked UTF-8":             {as(unicode.UTF8BOM), want, nil},
		"UTF-16LE":                 {marked, want, nil},
		"UTF-16BE":                 {as(unicode.UTF16(unicode.BigEndian, unicode.UseBOM)), want, nil},
		"a mark alone":             {"\xff\xfe", nil, nil},
		"other bytes":              {"\xff\x00\n\x00\x01\x00\x02\na\rb\nk\x00value", []string{"\xff\x00", "\x00\x01\x00\x02", "a\rb", "k\x00value"}, nil},
		"Latin-1 when marked":      {"\ufeff\xe9\n", []string{"\xe9"}, nil},
		"UTF-16 cut short":         {marked[:len(marked)-1], want[:3], errBadUTF16},
		"unmarked UTF-16LE":        {as(unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)), nil, errWideText},
		"unmarked UTF-16BE":        {as(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)), nil, errWideText},
		"UTF-16 appended":          {"first\n" + marked[2:], []string{"first"}, errWideText},
		"two files joined":         {"first\n" + marked, []string{"first"}, errWideText},
		"UTF-32LE":                 {as(utf32.UTF32(utf32.LittleEndian, utf32.UseBOM)), nil, errWideText},
		"UTF-32BE":                 {as(utf32.UTF32(utf32.BigEndian, utf32.UseBOM)), nil, errWideText},
		"a last CR":                {"a\nb\r", []string{"a", "b\r"}, nil},
		"CR, in Mac Roman":         {"a\rd\x8ep\x99t\r", nil, errBareCR},
		"CR, and a last LF":        {"a\rb\n", nil, errBareCR},
		"CR CR LF":                 {"a\r\r\n\r\r\nb\r\r\n", []string{"a", "", "b"}, nil},
		"CRLF without the last LF": {"a\r\nb\r", []string{"a", "b"}, nil},
		"Ctrl-Z at the end":        {"a\r\nb\r\n\x1a", []string{"a", "b"}, nil},
		"marked UTF-8 twice":       {"\ufeffa\r\n\ufeffb\r\n", []string{"a", "b"}, nil},
		"UTF-16 twice":             {"\xff\xfea\x00\n\x00" + marked, append([]string{"a"}, want...), nil},
		"UTF-16, then ASCII":       {"\xff\xfea\x00\n\x00close 12\r\n", []string{"a"}, errMixedText},
		"bytes like a mark":        {"a\n\ufeff\x01\r\r\n", []string{"a", "\ufeff\x01\r"}, nil},
		"CR alone":                 {"a\rb\r", nil, errBareCR},
	} {
		var got []string
		var last error
		for line, err := range lines(iotest.OneByteReader(strings.NewReader(c.input))) {
			if last = err; err == nil {
				got = append(got, string(line))
			}
		}
		if !slices.Equal(got, c.want) || !errors.Is(last, c.err) {
			t.Errorf("%s: got %q and %v, want %q and %v", name, got, last, c.want, c.err)
		}
	}
}

func TestBlankLinesAtTheEndAreNoCommands(t *testing.T) {
	for input, want := range map[string]string{
		"a\n\n": `["a"]`, "a\r\n\r\n\r\n": `["a"]`, "\na\n\n\nb\n": `["" "a" "" "" "b"]`, "\n": `[""]`, "a\n \n": `["a" " "]`,
	} {
		var got []string
		for command, err := range withoutBlankEnd(lines(strings.NewReader(input))) {
			got = append(got, string(must(command, err)(t)))
		}
		equal(t, input, fmt.Sprintf("%q", got), want)
	}
}

func TestALineThatIsCutShortIsNotSubmitted(t *testing.T) {
	for _, text := range []string{"close depot 16\nclose depot 1", "\ufeffclose depot 16\nclose depot 1"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, interrupt) // the producer has ended first
			for want, input := range map[error]io.Reader{
				syscall.ECONNRESET: io.MultiReader(strings.NewReader(text), iotest.ErrReader(syscall.ECONNRESET)),
				context.Canceled:   &pipedInput{ctx: ctx, Reader: strings.NewReader(text)},
			} {
				var got []string
				var last error
				for line, err := range lines(input) {
					if last = err; err == nil {
						got = append(got, string(line))
					}
				}
				if !slices.Equal(got, []string{"close depot 16"}) || !errors.Is(last, want) {
					t.Errorf("got %q and %v, want one line and %v", got, last, want)
				}
			}
		})
	}
}

func TestAShortFirstLineIsNotHeldBack(t *testing.T) {
	for _, first := range []string{"", "a", "é"} {
		for line, err := range lines(io.MultiReader(strings.NewReader(first+"\n"), readerFunc(func([]byte) (int, error) {
			t.Errorf("it read on after %q", first)
			return 0, io.EOF
		}))) {
			if string(line) != first || err != nil {
				t.Errorf("got %q and %v, want %q", line, err, first)
			}
			break
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestSubmitReadsWhatTailPrintsAsJSON(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	line := func(data string) string {
		return string(new(jsonLines).append(nil, tidewater.Command{Data: []byte(data)}))
	}
	want := []string{"", "two\nlines", strings.Repeat("\xff", tidewater.MaxCommandBytes)}
	saved := "\ufeff" + line(want[0]) + "\r\n" + line(want[1]) + "\r\n" + line(want[2]) + "\r\n"
	for _, bad := range []string{"close depot 7", `{"snapshot":{"index":4}}`, `{"data":"not base64"}`, line("cut short")[:50]} {
		var got []string
		var last error
		for command, err := range commandsOfJSON(strings.NewReader(saved+bad+"\n"+line("never")), "") {
			if last = err; err == nil {
				got = append(got, string(command.data))
			}
		}
		if !slices.Equal(got, want) || last == nil || !strings.Contains(last.Error(), "tail --json") {
			t.Errorf("before %q came %.20q, and then %v", bad, got, last)
		}
	}
}

func TestAFileWithACommandThatIsJustTooLargeIsRefusedWhole(t *testing.T) {
	data := bytes.Repeat([]byte("x"), tidewater.MaxCommandBytes+1)
	for last, read := range map[string]func(io.Reader) iter.Seq2[keyed, error]{
		string(data): func(r io.Reader) iter.Seq2[keyed, error] { return withKey("", lines(r)) },
		string(new(jsonLines).append(nil, tidewater.Command{Data: data})): func(r io.Reader) iter.Seq2[keyed, error] {
			return commandsOfJSON(r, "")
		},
	} {
		path := filepath.Join(t.TempDir(), "orders")
		if err := os.WriteFile(path, []byte(`{"data":""}`+"\n"+last+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		file := must(os.Open(path))(t)
		var anyKey identity.Allowed
		if err := errors.Join(checkWhole(t.Context(), file, anyKey, read), file.Close()); !errors.Is(err, tidewater.ErrTooLarge) {
			t.Errorf("a file that ends in %.20q: %v", last, err)
		}
	}
}

func TestSubmitRefusesALeaseRequestFromTheStream(t *testing.T) {
	saved := new(jsonLines).append(nil, tidewater.Command{Index: 7, Key: []byte("tidewater/lease/dock"), Data: []byte("{}")})
	for line, refused := range map[string]bool{string(saved): true, `{"key":"tidewater/lease/dock","data":"e30="}`: false} {
		var last error
		for _, last = range commandsOfJSON(strings.NewReader(line), "") {
			break
		}
		equal(t, line+" is refused", last != nil, refused)
	}
}
