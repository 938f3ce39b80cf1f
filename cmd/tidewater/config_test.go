package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func parseCore(t *testing.T, file string, flags ...string) (coreCommand, error) {
	path := filepath.Join(t.TempDir(), "tidewater.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	var line commandLine
	_, err := newParser(t.Context(), &line).Parse(append([]string{"core", "--config", path}, flags...))
	return line.Core, err
}

const sampleConfig = `# core-1
credentials: /etc/core-1.pem
data-dir: /var/lib/tidewater
cores:
  - a:7400
  - b:7400
retain-size: 2 GB
retain-age: 72h
`

func TestConfigFileAsPeopleSaveIt(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	utf16 := "\xff\xfe" + strings.Join(strings.Split(sampleConfig, ""), "\x00") + "\x00"
	for name, file := range map[string]string{
		"plain":                  sampleConfig,
		"Windows":                "\ufeff" + strings.ReplaceAll(sampleConfig, "\n", "\r\n"),
		"days":                   strings.Replace(sampleConfig, "72h", "3d", 1),
		"days and hours":         strings.Replace(sampleConfig, "72h", "2.5d12h", 1),
		"UTF-16":                 utf16,
		"one line of addresses":  strings.Replace(sampleConfig, "\n  - a:7400\n  - b:7400", " a:7400, https://b:7400/", 1),
		"another command's flag": sampleConfig + "timeout: 1m\nlisten:\n",
	} {
		c, err := parseCore(t, file)
		equal(t, name, fmt.Sprint(c.Credentials, c.Cores, c.DataDir, c.retentionFlags, err), "/etc/core-1.pem[a:7400 b:7400]/var/lib/tidewater{2000000000 72h0m0s false} <nil>")
	}
}

func TestFlagsBeatEnvironmentBeatsFile(t *testing.T) {
	t.Setenv("TIDEWATER_DATA_DIR", "/environment")
	t.Setenv("TIDEWATER_CORES", "environment:1")
	c, err := parseCore(t, sampleConfig, "--cores", "flag:1")
	equal(t, "settings", fmt.Sprint(c.Credentials, c.Cores, c.DataDir, err), "/etc/core-1.pem[flag:1]/environment<nil>")
}

func TestConfigFileNamedInEnvironment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tidewater.yaml")
	if err := os.WriteFile(path, []byte(sampleConfig), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TIDEWATER_CONFIG", path)
	var line commandLine
	must(newParser(t.Context(), &line).Parse([]string{"core"}))(t)
	equal(t, "data folder", line.Core.DataDir, "/var/lib/tidewater")
}

func TestBadConfigNamesTheCause(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	for file, cause := range map[string]string{
		sampleConfig + "fanout: 6\n":                                 `"fanout"`,
		sampleConfig + "data-dir: /other\n":                          "already defined",
		sampleConfig + "---\nlisten: a:1\n":                          "one YAML document",
		sampleConfig + "listen: {host: a}\n":                         "line 9",
		strings.Replace(sampleConfig, "2 GB", "1,5 TB", 1):           "not a size",
		strings.Replace(sampleConfig, "2 GB", "500", 1):              "unit",
		strings.Replace(sampleConfig, "72h", "-1h", 1):               "negative",
		strings.Replace(sampleConfig, "72h", "3", 1):                 "not a duration such as",
		strings.Replace(sampleConfig, "72h", "999999w", 1):           "not a duration such as",
		strings.Replace(sampleConfig, "b:7400", "b", 1):              "not a host:port",
		strings.Replace(sampleConfig, "data-dir", "#no", 1):          "--data-dir",
		"```yaml\n" + sampleConfig:                                   "Markdown fence",
		strings.Replace(sampleConfig, "dir: ", "dir:\u00a0", 1):      "no-break space",
		sampleConfig + "listen: [::]:7400\n":                         "line 9 has an IPv6 address; put it in quotes",
		strings.Replace(sampleConfig, "b:7400", "[fd00::1]:7400", 1): "line 6 has an IPv6 address",
		sampleConfig + "retain-past-snapshot: of\n":                  "no or off",
		sampleConfig + "log-format: xml\n":                           "must be one of",
		"credentials = a\n":                                          "flag: value",
	} {
		if _, err := parseCore(t, file); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error that says %q", err, cause)
		}
	}
}

func TestDirOverridesAClusterThatIsNamedMoreWeakly(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tidewater.yaml")
	if err := os.WriteFile(file, []byte(sampleConfig), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ environment, flags, want string }{
		{"CORES=real:1 CREDENTIALS=/real.pem", "--dir /dev", "{/dev  []}"},
		{"CORES=real:1 CREDENTIALS=/real.pem", "--dir /dev --credentials /mine.pem", "{/dev /mine.pem []}"},
		{"CONFIG=" + file, "--dir /dev", "{/dev  []}"},
		{"CONFIG=" + file + " DIR=/dev", "", "{/dev  []}"},
		{"DIR=/dev CREDENTIALS=/mine.pem", "", "{/dev /mine.pem []}"},
		{"DIR=/dev", "--cores real:1 --credentials /real.pem", "{ /real.pem [real:1]}"},
	} {
		t.Run("", func(t *testing.T) {
			for setting := range strings.FieldsSeq(c.environment) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv("TIDEWATER_"+name, value)
			}
			var line commandLine
			must(newParser(t.Context(), &line).Parse(strings.Fields("trim --before 1 " + c.flags)))(t)
			equal(t, c.environment+" "+c.flags, fmt.Sprint(line.Trim.clusterFlags), c.want)
		})
	}
}

func TestAListInTheConfigurationRepeatsItsFlag(t *testing.T) {
	parse := func(text string, args ...string) (line commandLine, err error) {
		file := filepath.Join(t.TempDir(), "tidewater.yaml")
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err = newParser(t.Context(), &line).Parse(append(args, "--config", file))
		return line, err
	}
	for value, want := range map[string]string{`[west/, "a,b", 007]`: "[west/ a,b 007]", "a,b": "[a,b]"} {
		equal(t, "tail", fmt.Sprint(must(parse("key: "+value, "tail"))(t).Tail.Key), want)
		equal(t, "issue", fmt.Sprint(must(parse("allow: "+value, "issue", "--authority=a", "client", "b"))(t).Issue.Allow), want)
	}
	for command, text := range map[string]string{"submit": "key: [a, b]", "tail": "key: []"} {
		if _, err := parse(text, command); err == nil || !strings.Contains(err.Error(), "list") {
			t.Errorf("%s with %q: %v", command, text, err)
		}
	}
	for _, nothing := range []string{"", " []", " null", " ~", "\n#  - gate/", "\n  -", " [~]"} {
		for key, command := range map[string]string{"allow": "issue --authority=a client b", "key": "tail"} {
			if _, err := parse(key+":"+nothing+"\n", strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), "empty list") {
				t.Errorf("%s with %q: %v", command, key+":"+nothing, err)
			}
		}
	}
}

func TestAFileThatNamesAnArchiveAlsoNamesItsCluster(t *testing.T) {
	for _, c := range []struct {
		file, flags string
		meant       bool
	}{{"archive: /a\n", "", true}, {"data-dir: /d\n", "--archive /a", false}, {"data-dir: /d\n", "", false}} {
		file := filepath.Join(t.TempDir(), "tidewater.yaml")
		equal(t, "the error of writing", os.WriteFile(file, []byte(c.file+"credentials: /c.pem\ncores: [a:1]\n"), 0o600), nil)
		var line commandLine
		parsed := must(newParser(t.Context(), &line).Parse(append(strings.Fields("verify "+c.flags), "--config", file)))(t)
		equal(t, "credentials, with "+c.file, line.Verify.Credentials != "", c.meant)
		equal(t, "cores, with "+c.file, meantForArchive(parsed, "cores"), c.meant)
	}
}

func TestNoKeyThatGuardsAnAnswerIsDropped(t *testing.T) {
	parse := func(text string, args ...string) (line commandLine, err error) {
		file := filepath.Join(t.TempDir(), "tidewater.yaml")
		equal(t, "the error of writing", os.WriteFile(file, []byte(text), 0o600), nil)
		_, err = newParser(t.Context(), &line).Parse(append(args, "--config", file))
		return line, err
	}
	worker := must(parse("name: dispatch\nworker: gates\n", "tail"))(t).Tail.Worker
	equal(t, "the worker", worker != nil && *worker == "gates", true)
	equal(t, "the epoch", must(parse("epoch: 7\n", "await", "--index=1", "--name=a"))(t).Await.Epoch, 7)
	_, err := parse("request: a.csr\n", "issue", "--authority=a", "client", "b")
	contains(t, "the error", fmt.Sprint(err), `only for the command line: ["request"]`)
}
