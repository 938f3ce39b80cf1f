package identity

// OfFirstRelease reports whether the first release (see CHANGELOG.md) made the cluster's
// authority. That release wrote a stream key into it, and runs under no authority that lacks
// one.
func (c cluster) OfFirstRelease() bool { return c.root.URIs[0].Query().Has("stream") }
