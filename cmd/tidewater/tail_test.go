package main

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"tidewater.example/tidewater"
)

func TestTailPrintsNoTwoCommandsAlike(t *testing.T) {
	all := []string{""}
	for i := 0; len(all[i]) < 5; i++ {
		for _, next := range []string{`\`, "n", "\n", "r", "\r", "\xff", "xff"} {
			all = append(all, all[i]+next)
		}
	}
	for _, format := range []func([]byte, tidewater.Command) []byte{appendPlain, appendForTerminal} {
		printed := map[string]string{}
		for _, data := range all {
			line := string(format(nil, tidewater.Command{Data: []byte(data)}))
			if other, taken := printed[line]; taken && other != data {
				t.Fatalf("%q and %q are both printed as %q", other, data, line)
			}
			printed[line] = data
		}
		const plain = `{"note":"a\nb \"c\""}`
		equal(t, "JSON", string(format(nil, tidewater.Command{Data: []byte(plain)})), plain)
	}
}

func TestTailKeepsACommandOnOneLine(t *testing.T) {
	command := tidewater.Command{Index: 7, Client: 2, Seq: 3, Data: []byte("é\t\"a\"\n\x1b[2J\r\xff\u202e\u009b")}
	if got, want := string(appendForTerminal(nil, command)), "\\é\t\"a\""+`\n\x1b[2J\r\xff\u202e\u009b`; got != want {
		t.Errorf("on a terminal: got %q, want %q", got, want)
	}
	if got, want := string(appendPlain(nil, command)), "\\é\t\"a\"\\n\x1b[2J\r\xff\u202e\u009b"; got != want {
		t.Errorf("in a pipe: got %q, want %q", got, want)
	}
	var back tidewater.Command
	if err := json.Unmarshal(new(jsonLines).append(nil, command), &back); err != nil || back.Index != 7 || back.Client != 2 || back.Seq != 3 || !bytes.Equal(back.Data, command.Data) {
		t.Errorf("as JSON: got %+v, %v", back, err)
	}
}

func TestTailPrintsTheLeaseTimeOfACommandThatHasOne(t *testing.T) {
	equal(t, "with one", string(new(jsonLines).append(nil, tidewater.Command{LeaseTime: time.UnixMicro(1799227800120391)})),
		`{"index":0,"epoch":0,"client":0,"seq":0,"lease_time_us":1799227800120391,"data":""}`)
	equal(t, "without", string(new(jsonLines).append(nil, tidewater.Command{})), `{"index":0,"epoch":0,"client":0,"seq":0,"data":""}`)
}

func TestTailPrintsAnyKeyAsJSON(t *testing.T) {
	for key, want := range map[string]string{
		"":        `""`,
		"yard/7":  `"yard/7"`,
		"å\"\\\n": `"å\"\\\n"`,
	} {
		equal(t, "the line", string(new(jsonLines).append(nil, tidewater.Command{Sender: "app", Key: []byte(key)})),
			`{"index":0,"epoch":0,"client":0,"seq":0,"sender":"app","key":`+want+`,"data":""}`)
	}
}

func TestAJSONLineDoesNotDependOnTheOneBefore(t *testing.T) {
	commands := []tidewater.Command{
		{}, {Epoch: 1}, {Client: 2}, {Restores: 3}, {Time: time.UnixMicro(4).UTC()}, {LeaseTime: time.UnixMicro(5)},
		{Client: 6, Time: time.UnixMicro(4).UTC()},
	}
	for _, before := range commands {
		for _, c := range commands {
			var lines jsonLines
			lines.append(nil, before)
			equal(t, "the line", string(lines.append(nil, c)), string(new(jsonLines).append(nil, c)))
		}
	}
}

func TestTailPrintsTheEndOfAGroup(t *testing.T) {
	equal(t, "the line", string(new(jsonLines).append(nil, tidewater.Command{Index: 4, GroupEnd: 6})),
		`{"index":4,"epoch":0,"client":0,"seq":0,"group_end":6,"data":""}`)
}

func TestACountThatEndsWithinAGroupLeavesItUnapplied(t *testing.T) {
	batch := []tidewater.Command{{Index: 1}, {Index: 2, GroupEnd: 5}, {Index: 3, GroupEnd: 5}, {Index: 6, GroupEnd: 7}, {Index: 7, GroupEnd: 7}}
	for i, want := range []uint64{2, 2, 6, 6, 8} {
		if got := firstUnfinished(batch, i+1); got != want {
			t.Errorf("after %d commands, all before %d count as applied; want %d", i+1, got, want)
		}
	}
}
