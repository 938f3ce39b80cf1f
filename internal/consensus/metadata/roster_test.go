package metadata

import (
	"fmt"
	"reflect"
	"testing"
)

func TestTheRosterKeepsTheLatestWord(t *testing.T) {
	var d Table
	for _, m := range []Change{
		Enrol{Names: map[string]Generation{"a": 1, "a/app": 1, "b": 1}},
		Attend{Core: "one", Came: map[string]int64{"a": 10, "b": 10}},
		Attend{Core: "two", Came: map[string]int64{"a": 21}, Left: map[string]int64{"three": 5}},
	} {
		if err := decide(t, &d, m); err != nil {
			t.Fatal(err)
		}
	}
	earlier, stored := d, string(d.Encode())
	for _, m := range []Change{
		Enrol{Names: map[string]Generation{"a/app": 2}},
		Enrol{Names: map[string]Generation{"a/app": 1}}, // made before the retirement
		Attend{Core: "one", Left: map[string]int64{"a": 20, "b": 20}},
		Attend{Core: "three", Back: true},
	} {
		if err := decide(t, &d, m); err != nil {
			t.Fatal(err)
		}
	}
	want := Roster{"a": {Generation: 1, Subscriptions: map[string]Generation{"app": 2}, ReportsTo: "two", Heard: 21}, "b": {Generation: 1, Heard: 20}}
	if read, err := Decode(d.Encode()); err != nil || !reflect.DeepEqual(read.State.Roster, want) {
		t.Errorf("got %+v, %v", read.State.Roster, err)
	}
	if string(earlier.Encode()) != stored {
		t.Error("a change changed an earlier table")
	}
}

func TestAReceiverCannotFillTheRoster(t *testing.T) {
	names := map[string]Generation{}
	for i := range 2 * MaxSubscriptions {
		names[fmt.Sprintf("a/%03d", i)] = 1
	}
	var d Table
	if err := decide(t, &d, Enrol{Names: names}); err != nil {
		t.Fatal(err)
	}
	r := d.State.Roster
	if len(r["a"].Subscriptions) != MaxSubscriptions || r.Of("a/127") != 1 || r.IsNews("a/128", 1) || !r.IsNews("a/000", 2) {
		t.Errorf("the roster has %v", r)
	}
}

func TestRetiredSubscriptionsMakeWayForNewOnes(t *testing.T) {
	var d Table
	for i := range 2 * MaxSubscriptions {
		name := fmt.Sprintf("a/%03d", i)
		for _, g := range []Generation{1, 2} {
			if err := decide(t, &d, Enrol{Names: map[string]Generation{name: g}}); err != nil || d.State.Roster.Of(name) != g {
				t.Fatalf("%s is at generation %d, want %d: %v", name, d.State.Roster.Of(name), g, err)
			}
		}
	}
	if held := len(d.State.Roster["a"].Subscriptions); held != MaxSubscriptions {
		t.Errorf("the roster has %d subscriptions", held)
	}
}
