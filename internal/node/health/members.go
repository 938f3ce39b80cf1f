package health

import (
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// Members counts the cores that a majority is taken from.
func Members(a *v1.Agreement) (members int) {
	for _, core := range a.GetCores() {
		if core.GetRole() != string(metadata.Learner) {
			members++
		}
	}
	return members
}
