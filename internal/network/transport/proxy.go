package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
)

// maxProxyAnswerBytes bounds the head of a proxy's answer.
const maxProxyAnswerBytes = 64 << 10

var (
	proxyPorts = map[string]string{"http": "80", "https": "443"}

	// The value is not shown, since it may hold a password.
	errProxySetting = errors.New("HTTPS_PROXY must look like http://HOST:PORT or https://USER:PASSWORD@HOST:PORT, " +
		"with any #, /, ?, % or \\ in the name or password percent-encoded")
)

// Proxied is a Network that dials through an HTTP proxy, where its settings name one for the address.
// Loopback is never proxied. TLS stays between the two ends, so the proxy sees only their addresses.
type Proxied struct {
	Network
	Settings httpproxy.Config
}

// FromEnvironment returns the default Network: TCP, by the variables HTTPS_PROXY and NO_PROXY.
func FromEnvironment() Network { return Proxied{TCP{}, *httpproxy.FromEnvironment()} }

// Dial implements Network.
func (p Proxied) Dial(ctx context.Context, addr string) (net.Conn, error) {
	proxy, err := p.proxyFor(addr)
	if err != nil {
		return nil, err
	}
	if proxy == nil {
		return p.Network.Dial(ctx, addr)
	}
	at := net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), proxyPorts[proxy.Scheme]))
	conn, err := p.Network.Dial(ctx, at)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the proxy %s, which HTTPS_PROXY names: %w", at, err)
	}
	plain := conn
	if proxy.Scheme == "https" {
		conn = tls.Client(plain, &tls.Config{ServerName: proxy.Hostname()})
	}
	stop := context.AfterFunc(ctx, func() { _ = plain.Close() })
	err = askProxy(conn, proxy.User, addr)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = plain.Close() // the error to report is the first
		return nil, fmt.Errorf("the proxy %s, which HTTPS_PROXY names, does not connect to %s: %w", at, addr, err)
	}
	return conn, nil
}

// proxyFor returns nil for an address that is dialed directly.
func (p Proxied) proxyFor(addr string) (*url.URL, error) {
	host, _, _ := net.SplitHostPort(addr)
	if p.Settings.HTTPSProxy == "" || host == "" || net.ParseIP(host).IsUnspecified() { // the last two mean this machine
		return nil, nil
	}
	target := &url.URL{Scheme: "https", Host: addr}
	// The library takes a value that it cannot parse for none, so a valid one tells whether the address is exempt.
	valid := httpproxy.Config{HTTPSProxy: "proxy", NoProxy: p.Settings.NoProxy}
	if wanted, err := valid.ProxyFunc()(target); wanted == nil {
		return nil, err
	}
	proxy, err := p.Settings.ProxyFunc()(target)
	if err != nil || proxy == nil || proxyPorts[proxy.Scheme] == "" {
		return nil, errProxySetting
	}
	// A /, ? or # in a password makes what comes before it pass for the host and port.
	if len(proxy.Path) > 1 || proxy.RawQuery != "" || proxy.Fragment != "" {
		return nil, errProxySetting
	}
	return proxy, nil
}

// askProxy reads nothing but the proxy's answer, since a node says nothing before its caller has.
func askProxy(conn net.Conn, user *url.Userinfo, addr string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	err := request.Write(conn)
	if err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyAnswerBytes)), request) //nolint:bodyclose // the body is the connection
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusProxyAuthRequired {
		return fmt.Errorf("it answers %.100q; give a USER:PASSWORD@ that it takes by Basic authentication", response.Status)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answers %.100q; have it allow that port, or name the host in NO_PROXY", response.Status)
	}
	return nil
}
