package forced

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

func TestEveryNumberOfAGossipTuningCanBeForced(t *testing.T) {
	const value = 77
	values := map[string]float64{}
	for _, name := range KnobNames() {
		values[name] = value
	}
	policy := Gossip(Settings{Mode: Fixed, Values: values}, rand.New(rand.NewPCG(1, 2)))
	tuning := policy.Tune(&gossip.View{Now: time.Hour})
	tuning.FillerBytes, tuning.TrainLength = value, value // they serve measuring
	tuning.Share, tuning.Most = tuning.Share/100, tuning.Most/100
	tuning.GainingPace, tuning.LosingPace = tuning.GainingPace/100, tuning.LosingPace/100
	tuning.RelayShare, tuning.LeafShare = tuning.RelayShare/100, tuning.LeafShare/100
	tuning.RacingPace /= 100
	for _, settings := range []reflect.Value{reflect.ValueOf(tuning), reflect.ValueOf(tuning.Overlay)} {
		for _, field := range reflect.VisibleFields(settings.Type()) {
			if v := settings.FieldByIndex(field.Index); v.CanInt() && v.Int() != value && v.Int() != int64(value*time.Second) {
				t.Errorf("no knob forces %s", field.Name)
			}
		}
	}
}

func TestAnEndlessSettingStaysLong(t *testing.T) {
	settings, err := Parse("fixed", 0, map[string]string{patienceKnob.Name: "1e15"})
	if d, _ := NewPanel(settings, nil).Duration(0, patienceKnob); err != nil || d < time.Hour {
		t.Errorf("got %v, %v", d, err)
	}
}
