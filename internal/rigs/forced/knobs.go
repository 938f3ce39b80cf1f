package forced

import "slices"

// knobNames is filled while the package's variables are set, and only read after.
var knobNames []string

// knob declares a setting.
func knob(name string, low, high float64) Knob {
	knobNames = append(knobNames, name)
	return Knob{name, low, high}
}

// KnobNames returns the names that Settings.Values may hold, in order.
func KnobNames() []string { return slices.Sorted(slices.Values(knobNames)) }
