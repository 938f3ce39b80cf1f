package deploy_test

import (
	"os"
	"regexp"
	"testing"
)

// The package is built for machines that no test runs on, so the unit's text is all that can be checked.
func TestTheUnitsFilterKillsNoCoreOnAnotherArchitecture(t *testing.T) {
	unit, err := os.ReadFile("tidewater@.service")
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{`SystemCallFilter=.* arm_sync_file_range\b`, `SystemCallErrorNumber=EPERM$`} {
		if !regexp.MustCompile("(?m)^" + line).Match(unit) {
			t.Errorf("no line matches %s", line)
		}
	}
}

func TestThePackageWorksBehindFirewalls(t *testing.T) {
	for file, lines := range map[string][]string{
		"tidewater@.service": {"CapabilityBoundingSet=CAP_NET_BIND_SERVICE", "AmbientCapabilities=CAP_NET_BIND_SERVICE"},
		"debian/sysctl.conf": {"net.ipv4.tcp_mtu_probing = 1"},
	} {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range lines {
			if !regexp.MustCompile("(?m)^" + line + "$").Match(text) {
				t.Errorf("%s lacks the line %s", file, line)
			}
		}
	}
}
