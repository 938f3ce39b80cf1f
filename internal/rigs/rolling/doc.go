// Package rolling tests upgrades on real processes: from the last release to the program as it is, and from that to a
// build with a later format. internal/stream/trial.go has that format.
package rolling
