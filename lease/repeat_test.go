package lease_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

// The job's repeats are less than its turn apart, and the next waiter asks all the time. Only the first repeat's time
// differs: it is before or after a quarter of the dead waiter's turn.
func TestAWaiterWhoRepeatsPromptlyKeepsItsPlace(t *testing.T) {
	const freed, deadTurn, turn, step = 1000, 8000, 40_000, 100
	winner := func(format, repeatsAt int) string {
		var table lease.Table
		var index uint64
		ask := func(ms int, id string, turn int) bool {
			index++
			data := fmt.Appendf(nil, `{"lease":"acquire","name":"a","holder":%q,"id":%[1]q,"ttl_ms":%d,"turn_ms":%d}`, id, freed, turn)
			return table.Apply(tidewater.Command{Index: index, Time: at(ms), LeaseTime: at(ms), Format: format, Data: data}) == nil
		}
		if !ask(0, "holder", 0) || ask(0, "dead", deadTurn) || ask(0, "job", turn) || ask(0, "late", 2000) {
			t.Fatal("the line has not formed behind the holder")
		}
		for ms := 0; ms < 2*turn; ms += step {
			if (ms == repeatsAt || ms == repeatsAt+turn-500) && ask(freed+ms, "job", turn) {
				return "job"
			}
			if ask(freed+ms, "late", 2000) {
				return "late"
			}
		}
		t.Fatalf("with a first repeat after %d ms, nobody got the name", repeatsAt)
		return ""
	}
	onlyInFormat6(t, `the name went to "late"`, func(format int) error {
		if got := winner(format, 3000); got != "job" {
			t.Errorf("in format %d, after a slower first repeat, the name went to %q", format, got)
		}
		if got := winner(format, 1500); got != "job" {
			return fmt.Errorf("the name went to %q", got)
		}
		return nil
	})
}
