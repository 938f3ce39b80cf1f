package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// TestPackage builds the package, and installs, upgrades and removes it under a root of its own.
func TestPackage(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	for _, tool := range []string{"dpkg", "lintian", "systemd-analyze"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s", tool)
		}
	}
	root, deb := t.TempDir(), filepath.Join(t.TempDir(), "tidewater.deb")
	run := func(want string, argv ...string) {
		t.Helper()
		output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
		if err != nil || !regexp.MustCompile(want).Match(output) {
			t.Fatalf("%s: %v; want output that matches %q, got:\n%s", strings.Join(argv, " "), err, want, output)
		}
	}
	run("", "./build-deb", deb)
	run("", "lintian", "--fail-on", "error,warning", deb)
	run("", "dpkg-deb", "--extract", deb, root)
	run(`^tidewater (v\d|\(devel\))`, root+"/usr/bin/tidewater", "--version")
	run("", "test", "!", "-e", root+"/lib")
	run("bbr", "cat", root+"/usr/lib/sysctl.d/60-tidewater.conf")
	for _, l := range brokenLinks(t, root+"/usr/share/doc/tidewater") {
		t.Errorf("the package lacks %s#%s, to which %s links", l.file, l.anchor, l.page)
	}
	run("service SubmitService", "cat", root+"/usr/share/doc/tidewater/api/tidewater/v1/submit.proto")
	run("", "test", "!", "-e", root+"/usr/share/doc/tidewater/journal")
	run(`^(0\.[1-9]|[1-9])`, "dpkg-deb", "--field", deb, "Version")
	for _, instance := range []string{"core", "receiver"} {
		run("^$", "systemd-analyze", "verify", "--root", root, "--recursive-errors=no", "tidewater@"+instance+".service")
	}

	if os.Geteuid() != 0 {
		t.Skip("only root can give files to the package's user")
	}
	root = t.TempDir()
	run("", "mkdir", "-p", root+"/var/lib/dpkg", root+"/etc")
	dpkg := []string{"dpkg", "--root", root, "--log", root + "/dpkg.log", "--force-script-chrootless", "--force-depends"}
	run("", append(dpkg, "--install", deb)...)
	run("", "touch", root+"/etc/tidewater/node.pem", root+"/var/lib/tidewater/meta")
	run("", append(dpkg, "--install", deb)...)
	users, err := os.ReadFile(root + "/etc/passwd")
	user := regexp.MustCompile(`(?m)^tidewater:x:(\d+):.*nologin$`).FindSubmatch(users)
	if err != nil || user == nil {
		t.Fatalf("the users are %q: %v", users, err)
	}
	run("^700 "+string(user[1])+"\n$", "stat", "-c", "%a %u", root+"/var/lib/tidewater")

	run("", append(dpkg, "--purge", "tidewater")...)
	run("", "test", "!", "-e", root+"/usr/bin/tidewater")
	run("", "ls", root+"/etc/tidewater/node.pem", root+"/var/lib/tidewater/meta")
}
