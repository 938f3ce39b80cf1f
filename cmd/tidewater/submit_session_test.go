package main

import (
	"bytes"
	"encoding/json"
	"regexp"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// repeat sends a command again in JSON, and returns its index, or else the error's code. It waits for the core to serve.
func repeat(t *testing.T, credentials, core string, client, seq uint64, data string) string {
	t.Helper()
	caller := transport.HTTPClient(must(identity.Load(credentials))(t), nil, identity.Core)
	defer caller.CloseIdleConnections()
	request := must(json.Marshal(map[string]any{"client": client, "seq": seq, "data": []byte(data)}))(t)
	for ctx := testContext(t); ; time.Sleep(10 * time.Millisecond) {
		body := post(t, caller, "https://"+core+"/tidewater.v1.SubmitService/Submit", "application/json", bytes.NewReader(request))
		var answer struct{ Index, Code string }
		equal(t, "the error of decoding", json.Unmarshal([]byte(body), &answer), nil)
		if answer.Code != "aborted" || ctx.Err() != nil {
			return answer.Index + answer.Code
		}
	}
}

func TestSubmitInASessionCommitsEachLineOnce(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0").dir
	in := []string{"submit", "--dir", dir, "--session", "import"}
	succeeds(t, commandLines(1, 30), in...)
	equal(t, "the indexes of the second run", succeeds(t, commandLines(1, 32), in...), "31\n32\n")
	equal(t, "the indexes of the third run", succeeds(t, commandLines(1, 32), in...), "")

	fails(t, "the input only 1", "something else\n", in...)
	fails(t, "has other commands", "another first line\n"+commandLines(2, 40), in...)
	fails(t, "open it with the id", commandLines(1, 40), append(in, "--session-id", "7")...)
	fails(t, "no valid name", "a\n", "submit", "--dir", dir, "--session", "")
	fails(t, "needs --session", "a\n", "submit", "--dir", dir, "--session-id", "7")

	fails(t, "--yes", "", "submit", "--dir", dir, "--end-session", "import")
	succeeds(t, "", "submit", "--dir", dir, "--end-session", "import", "--yes")
	succeeds(t, commandLines(33, 33), in...)
	equal(t, "the log", succeeds(t, "", "tail", "--dir", dir, "--count", "33"), commandLines(1, 33))
}

func TestASessionDoesNotSendAgainWhatARestoreUndidUntilItIsToldTo(t *testing.T) {
	s := newSite(t)
	in := []string{"submit", "--dir", s.Dir, "--session", "import"}
	succeeds(t, "kept\n", in...)
	s.backup = t.TempDir()
	succeeds(t, "", "backup", "--data-dir", s.Nodes[0].DataDir, "--to", s.backup)
	succeeds(t, "kept\nmistake\n", in...)
	s.restoreAll()

	refused := finish(t, program(t, in...), "kept\nmistake\n")
	told := regexp.MustCompile(`ends at number 1 now.*--session-id (\d+)`).FindStringSubmatch(refused.stderr)
	if refused.status != 1 || told == nil {
		t.Fatalf("status %d: %s", refused.status, refused.stderr)
	}
	in = append(in, "--session-id", told[1])
	fails(t, "has other commands", "corrected\n", in...)
	equal(t, "the next index", succeeds(t, "kept\ncorrected\n", in...), "4\n")
}
