//go:build !amd64 || purego

package widegcm

func open(key *[KeyBytes]byte, plain, message []byte) bool { return openStandard(key, plain, message) }
