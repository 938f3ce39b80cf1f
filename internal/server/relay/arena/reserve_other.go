//go:build !unix

package arena

// Here the memory is the collector's after all, which costs room and no more.
func reserve(bytes int) ([]byte, error) { return make([]byte, bytes), nil }

func unreserve([]byte) {}
