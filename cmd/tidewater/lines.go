package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

var (
	errWideText   = errors.New("every other byte is NUL, as in UTF-16 without a byte order mark or in UTF-32; save the input as UTF-8")
	errBadUTF16   = errors.New("the input is UTF-16, and is damaged or cut short here")
	errBareCR     = errors.New("the input's lines end in CR alone; save it with LF or CRLF")
	errLeaseAgain = errors.New("it is a lease request that was committed before, and could give a released lease back to its holder; " +
		"leave out the lines whose key starts with " + stream.LeasePrefix)
	errLongInput = fmt.Errorf("%w: %w, and this one is larger", tidewater.ErrRefused, tidewater.ErrTooLarge)
)

// interruptLag is how long a signal may take to arrive, after it has ended the input's producer.
const interruptLag = 250 * time.Millisecond

// pipedInput is an input whose end counts only if no interrupt comes with it. Ctrl-C also ends the
// program that writes to the pipe, as a rule in the middle of a line.
type pipedInput struct {
	ctx context.Context
	io.Reader
	inLine bool
}

func (r *pipedInput) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.inLine = p[n-1] != '\n'
	}
	if errors.Is(err, io.EOF) && r.inLine {
		r.inLine, err = false, cmp.Or(wake.After(r.ctx, interruptLag), err)
	}
	return n, err
}

// lasting repeats a reader's first error, which a bufio.Reader reports only once.
type lasting struct {
	io.Reader
	err error
}

func (r *lasting) Read(p []byte) (n int, err error) {
	if r.err == nil {
		n, r.err = r.Reader.Read(p)
	}
	return n, r.err
}

// lines yields each line without its LF or CRLF. A byte order mark is dropped, and UTF-16 after
// one becomes UTF-8. Other bytes go as they are. A line that an error cuts short is not yielded.
// A line is valid only until the next.
func lines(r io.Reader) iter.Seq2[[]byte, error] { return linesUpTo(r, tidewater.MaxCommandBytes) }

func linesUpTo(r io.Reader, maxBytes int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		buffered := bufio.NewReader(&lasting{Reader: r})
		start, err := buffered.Peek(1)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				yield(nil, err)
			}
			return
		}
		// The decoder waits for three bytes, which a short line from a terminal does not have.
		text, decoded := io.Reader(buffered), false
		if start[0] >= utf8.RuneSelf {
			start, _ = buffered.Peek(2) // the scanner meets the end again
			decoded = string(start) == "\xff\xfe" || string(start) == "\xfe\xff"
			text = transform.NewReader(buffered, unicode.BOMOverride(transform.Nop))
		}
		scanner := bufio.NewScanner(text)
		scanner.Buffer(make([]byte, 256<<10), maxBytes+len("\r\n"))
		var sawLF bool
		scanner.Split(func(data []byte, atEOF bool) (advance int, line []byte, err error) {
			if advance, line, err = bufio.ScanLines(data, false); advance > 0 {
				sawLF = true
			} else if atEOF && len(data) > 0 && scanner.Err() == nil {
				return len(data), data, nil
			}
			return advance, line, err
		})
		for scanner.Scan() {
			line := scanner.Bytes()
			switch {
			case isWide(line):
				err = errWideText
			case decoded && bytes.ContainsRune(line, utf8.RuneError):
				err = errBadUTF16
			case !sawLF && bytes.IndexByte(line, '\r') >= 0 && utf8.Valid(line):
				err = errBareCR
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(nil, errLongInput)
		} else if err != nil {
			yield(nil, err)
		}
	}
}

// withoutBlankEnd leaves out the blank lines that follow the last command, as editors leave them.
// So it holds a blank line back until a command follows. An input of nothing else is a list of empty commands.
func withoutBlankEnd(lines iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		held, begun := 0, false
		for line, err := range lines {
			if err == nil && len(line) == 0 && begun {
				held++
				continue
			}
			for ; held > 0; held-- {
				if !yield([]byte{}, nil) {
					return
				}
			}
			begun = begun || len(line) > 0
			if !yield(line, err) {
				return
			}
		}
	}
}

// keyed is a command to submit.
type keyed struct {
	key  string
	data []byte
	// index and groupEnd are those of a line of tail --json that is of a group.
	index, groupEnd uint64
	// group has the commands that go together with this one, which is at place among them. keepGroups sets both.
	group *v1.SubmitGroupRequest
	place int
}

// withKey gives all commands one key.
func withKey(key string, commands iter.Seq2[[]byte, error]) iter.Seq2[keyed, error] {
	return func(yield func(keyed, error) bool) {
		for data, err := range commands {
			if !yield(keyed{key: key, data: data}, err) {
				return
			}
		}
	}
}

// commandsOfJSON yields those in the output of tail --json. A blank line is none. key is for those that have none.
func commandsOfJSON(r io.Reader, key string) iter.Seq2[keyed, error] {
	return func(yield func(keyed, error) bool) {
		for line, err := range linesUpTo(r, 2*tidewater.MaxCommandBytes) {
			if err == nil && len(bytes.TrimSpace(line)) == 0 {
				continue
			}
			var command struct {
				Index    json.RawMessage
				GroupEnd uint64 `json:"group_end"`
				Key      string
				Data     []byte
			}
			if err == nil && (json.Unmarshal(line, &command) != nil || !utf8.Valid(line) || command.Data == nil) {
				err = fmt.Errorf(`%.40q is not JSON in UTF-8, with "data" in base64 and any "key" as text, as tail --json prints`, line)
			}
			if err == nil {
				err = stream.CheckKey(command.Key)
			}
			if err == nil && command.Index != nil && strings.HasPrefix(command.Key, stream.LeasePrefix) {
				err = errLeaseAgain
			}
			read := keyed{key: cmp.Or(command.Key, key), data: command.Data, groupEnd: command.GroupEnd}
			if read.groupEnd != 0 {
				read.index, _ = strconv.ParseUint(string(command.Index), 10, 64) // Without one, its group is not whole.
			}
			if !yield(read, err) || err != nil {
				return
			}
		}
	}
}

// checkWhole reads a plain file ahead, without moving its offset, so that a bad line is found while a retry
// would still double nothing. A pipe or a terminal cannot be read ahead.
func checkWhole(ctx context.Context, file *os.File, allowed identity.Allowed,
	commands func(io.Reader) iter.Seq2[keyed, error]) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	number := 0
	for command, err := range commands(io.NewSectionReader(file, offset, info.Size()-offset)) {
		number++
		err = cmp.Or(ctx.Err(), err, submit.CheckCommand(command.key, command.data), allowed.Check(command.key))
		if err != nil {
			return fmt.Errorf("nothing was submitted: command %d: %w", number, err)
		}
	}
	return nil
}

// isWide reports whether a line starts with two characters of ASCII text that take two or four bytes each.
func isWide(line []byte) bool {
	for _, mark := range [...]string{"\x00\x00\xfe\xff", "\xff\xfe", "\xfe\xff"} { // UTF-32's, or that of a file that was appended
		line = bytes.TrimPrefix(line, []byte(mark))
	}
	return bytes.IndexByte(line[:min(len(line), 2)], 0) >= 0 && wideStart.Match(line[:min(len(line), 8)])
}

var wideStart = regexp.MustCompile(`^(\x00{0,3}[\t\r -~]\x00{1,3}[\t\r -~]\x00|\x00{1,3}[\t\r -~]\x00{1,3}[\t\r -~])`)
