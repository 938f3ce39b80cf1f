package progress

import "testing"

// A guest says only once that its own node has answered it.
func TestAStrayIsReleasedInWhateverOrderItsStandbyHears(t *testing.T) {
	heard := Subscriber{Name: "app", Holder: "ada", Instance: 1, Guest: true}
	stray := heard
	stray.Unheard = true
	key := "app/" + heard.strayID()
	call := func(r *rig) {
		reader := r.open(stray, Position{Index: 1})
		take(reader, 1)
		reader.Close()
	}
	word := func(r *rig) { r.report(heard, Position{Index: 1}) }
	poll := func(r *rig) { r.Recall(key, Roll{Generation: 1}) }
	crash := func(r *rig) { r.Board = NewBoard() }
	restart := func(r *rig) {
		saved := r.Rolls()[key]
		r.Board = NewBoard()
		r.Recall(key, saved)
	}
	for name, c := range map[string]struct {
		steps  []func(*rig)
		missed bool
	}{
		"without its word":           {[]func(*rig){call, crash, poll}, true},
		"in order":                   {[]func(*rig){call, poll, word}, false},
		"before its call":            {[]func(*rig){word, call}, false},
		"before the roster is known": {[]func(*rig){call, crash, word, poll}, false},
		"before a restart":           {[]func(*rig){call, word, restart, poll}, false},
	} {
		run(t, func(r *rig) {
			for _, step := range c.steps {
				step(r)
			}
			if roll, listed := r.Rolls()[key]; (listed && !roll.Released) != c.missed {
				t.Errorf("%s: the rolls are %+v", name, r.Rolls())
			}
		})
	}
}

func TestAStrayIsOneProcessWhetherOrNotItTellsItsFormat(t *testing.T) {
	run(t, func(r *rig) {
		who := Subscriber{Name: "app", Worker: "w", Holder: "ada", Instance: 1, Guest: true, Unheard: true, Home: "depot", Age: 1}
		first := r.open(who, Position{Index: 1})
		take(first, 1)
		who.ReadsFormat = 7
		take(r.open(who, Position{Index: 1}), 1)
		if all := r.status(0).GetProgress(); len(all) != 1 || all[0].GetName() != "app/"+who.strayID() || first.Replaced().Err() != nil {
			t.Errorf("it shows %v, and the first call ends with %v", all, first.Replaced().Err())
		}
	})
}
