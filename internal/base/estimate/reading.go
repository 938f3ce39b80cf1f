package estimate

// Reading explains one tuned value to an operator.
type Reading struct {
	// Name is in snake case with its unit last, such as "patience_seconds".
	Name  string
	Value float64
	// Basis names the measurement behind the value, in the same way.
	Basis      string
	BasisValue float64
}
