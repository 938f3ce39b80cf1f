// Package rolling tests upgrades on real processes, between the program as it is and a build with a later format.
// internal/stream/trial.go has that format.
package rolling
