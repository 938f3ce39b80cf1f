//go:build !spoil && !race

package loan

// Spoils says whether End overwrites.
const Spoils = false
