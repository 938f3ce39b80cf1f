package deploy_test

import (
	"os"
	"path"
	"strings"
	"testing"
)

// TestTheImageHasAFolderForTemporaryFiles follows the folders through the Containerfile, since
// CI has no builder. A receiver that cannot write to /tmp serves no leases.
func TestTheImageHasAFolderForTemporaryFiles(t *testing.T) {
	file, err := os.ReadFile("Containerfile")
	if err != nil {
		t.Fatal(err)
	}
	var user string
	var owners map[string]string // of the current stage's folders; empty where that is up to the builder
	stages := map[string]map[string]string{}
	for line := range strings.Lines(string(file)) {
		switch words := strings.Fields(line); {
		case len(words) < 2:
		case words[0] == "FROM":
			user, owners = "", map[string]string{}
			stages[words[len(words)-1]] = owners
		case words[0] == "USER":
			user = words[1]
		case words[0] == "WORKDIR":
			owners[words[1]] = ""
		case words[0] == "COPY" && len(words) == 5:
			for folder := range stages[strings.TrimPrefix(words[1], "--from=")] {
				if rest, copied := strings.CutPrefix(folder, words[3]); copied {
					owners[path.Join(words[4], rest)] = strings.TrimPrefix(words[2], "--chown=")
				}
			}
		}
	}
	if user == "" || owners["/tmp"] != user {
		t.Errorf("the image runs as %q, and its folders and their owners are %q", user, owners)
	}
}
