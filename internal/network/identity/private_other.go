//go:build !unix

package identity

// checkPrivate has no modes to go by here. Cores do not run on such systems.
func checkPrivate(string) error { return nil }
