package version

import (
	"runtime/debug"
	"testing"
)

func TestTheVersionIsThisModulesWhoeverBuildsIt(t *testing.T) {
	const path = "tidewater.example/tidewater"
	app := debug.Module{Path: "depot.example/app", Version: "v9.0.0"}
	for want, info := range map[string]*debug.BuildInfo{
		"v1.0.0":  {Main: debug.Module{Path: path, Version: "v1.0.0"}},
		"v1.1.0":  {Main: app, Deps: []*debug.Module{{Path: path, Version: "v0.0.0", Replace: &debug.Module{Version: "v1.1.0"}}}},
		"(devel)": {Main: app, Deps: []*debug.Module{{Path: path, Version: "v0.0.0", Replace: &debug.Module{Path: "../clone"}}}},
	} {
		if got := of(info); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
