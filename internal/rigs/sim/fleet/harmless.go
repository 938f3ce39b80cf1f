package fleet

// harmless holds changes that no verdict should depend on. Only the tests' flags set them.
var harmless struct {
	// padding is the bytes that each greeting gains.
	padding int
	// redraw picks other numbers for the network and the nodes. A seed keeps its layout and its load.
	redraw uint64
}
