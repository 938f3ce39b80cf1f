package main

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
)

func TestANodeTakesItsZoneFromTheFileOrTheFlag(t *testing.T) {
	credentials := identitytest.New(t, 1).Core(0)
	for want, flags := range map[string][]string{"Zürich 1": nil, "west": {"--zone", "west"}, "": {"--zone", strings.Repeat("x", node.MaxZoneBytes+1)}} {
		c := must(parseCore(t, sampleConfig+"zone: Zürich 1\nlisten: 127.0.0.1:0\n", flags...))(t)
		config, _ := c.config("") // the sample's credentials file does not exist
		config.Credentials = credentials
		n, err := node.New(config)
		if want == "" {
			equal(t, "a long name is refused", err != nil && strings.Contains(err.Error(), "at most 64 bytes"), true)
			continue
		}
		equal(t, "zone", must(n, err)(t).Zone(), want)
		n.Close()
	}
}
