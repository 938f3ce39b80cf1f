package main

import (
	"bytes"
	"encoding/json"
	"testing"

	"tidewater.example/tidewater"
)

func TestTailKeepsACommandOnOneLine(t *testing.T) {
	command := tidewater.Command{Index: 7, Client: 2, Seq: 3, Data: []byte("é\t\"a\"\n\x1b[2J\r\xff\u202e\u009b")}
	if got, want := string(appendForTerminal(nil, command)), "é\t\"a\""+`\n\x1b[2J\r\xff\u202e\u009b`; got != want {
		t.Errorf("on a terminal: got %q, want %q", got, want)
	}
	if got, want := string(appendPlain(nil, command)), "é\t\"a\"\\n\x1b[2J\r\xff\u202e\u009b"; got != want {
		t.Errorf("in a pipe: got %q, want %q", got, want)
	}
	var back tidewater.Command
	if err := json.Unmarshal(new(jsonLines).append(nil, command), &back); err != nil || back.Index != 7 || back.Client != 2 || back.Seq != 3 || !bytes.Equal(back.Data, command.Data) {
		t.Errorf("as JSON: got %+v, %v", back, err)
	}
}
