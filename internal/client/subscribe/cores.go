package subscribe

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/transport"
)

// URLsOf returns the URLs of nodes at addresses.
func URLsOf(addresses []string) (urls []string) {
	for _, address := range addresses {
		urls = append(urls, "https://"+address)
	}
	return urls
}

// nodes returns the URLs of the given nodes, and then of the learned cores. The list never
// gets shorter, so a place in it stays valid.
func (r *Remote) nodes() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known == nil {
		return r.URLs
	}
	return r.known
}

// Addresses returns those of the given nodes and the learned cores.
func (r *Remote) Addresses() []string { return addressesOf(r.nodes()) }

func addressesOf(urls []string) (addresses []string) {
	for _, url := range urls {
		addresses = append(addresses, strings.TrimPrefix(url, "https://"))
	}
	return addresses
}

// learnCores takes in the addresses that the core at a place has told. A new core takes the place
// of a learned one that is no longer listed, but not the teller's, which is still being read.
// A Remote that was given one node is meant to read that node, and learns of no other.
func (r *Remote) learnCores(addresses []string, teller int) {
	if len(r.URLs) == 1 || len(addresses) > record.MaxCores || transport.CheckAddresses(addresses) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known == nil {
		r.known = r.URLs
	}
	known, listed := slices.Clone(r.known), URLsOf(addresses)
	news := slices.DeleteFunc(slices.Clone(listed), func(url string) bool { return slices.Contains(known, url) })
	for place := len(r.URLs); place < len(known) && len(news) > 0; place++ {
		if place != teller && !slices.Contains(listed, known[place]) {
			known[place], news = news[0], news[1:]
		}
	}
	r.known = slices.Concat(known, news)
}
