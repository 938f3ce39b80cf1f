//go:build !unix

package quota

import "math"

func fileLimit() (int, error) { return math.MaxInt32, nil }
