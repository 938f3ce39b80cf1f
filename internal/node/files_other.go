//go:build !unix

package node

import "math"

func fileLimit() (int, error) { return math.MaxInt32, nil }
