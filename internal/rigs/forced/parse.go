package forced

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Parse returns the Settings that the keys of a tune event name.
func Parse(mode string, changeEvery time.Duration, values map[string]string) (Settings, error) {
	s := Settings{Mode: Mode(mode), ChangeEvery: changeEvery, Values: map[string]float64{}}
	known := KnobNames()
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(known, name) {
			return s, fmt.Errorf("unknown key %q in settings, which takes %s", name, strings.Join(known, ", "))
		}
		value, err := strconv.ParseFloat(values[name], 64)
		if d, timeErr := time.ParseDuration(values[name]); timeErr == nil && strings.HasSuffix(name, "_seconds") {
			value, err = d.Seconds(), nil
		}
		if err != nil || !(value >= 0 && value <= 1e15) {
			return s, fmt.Errorf("the setting %s must be a number from 0 up, not %q", name, values[name])
		}
		s.Values[name] = value
	}
	return s, nil
}
