package deploy_test

import (
	"net/url"
	"regexp"
	"testing"

	"golang.org/x/net/http/httpproxy"
)

func TestTheGuidePutsNoPasswordInAUnit(t *testing.T) {
	if line := regexp.MustCompile(`(?m)^Environment=.*(PASSWORD|SECRET).*`).FindString(readGuide(t)); line != "" {
		t.Errorf("systemd shows this to every user: %s", line)
	}
}

func TestTheGuidesNoProxyExemptsNodesAsTheGuideNamesThem(t *testing.T) {
	settings := httpproxy.Config{HTTPSProxy: "proxy", NoProxy: regexp.MustCompile(`NO_PROXY=(\S+)`).FindStringSubmatch(readGuide(t))[1]}
	if proxy, err := settings.ProxyFunc()(&url.URL{Scheme: "https", Host: cores[0] + ":7400"}); proxy != nil || err != nil {
		t.Errorf("%s is dialed through %v: %v", cores[0], proxy, err)
	}
}
