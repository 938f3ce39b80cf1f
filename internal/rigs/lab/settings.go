package lab

import (
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// settingsOf returns what a tune event forces.
func settingsOf(e *scenario.Event) (forced.Settings, error) {
	return forced.Parse(e.Mode, e.ChangeEvery, e.Settings)
}
