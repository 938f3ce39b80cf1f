package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// rule is one testable part of a promise.
type rule struct {
	promise int
	text    string
}

// The fifth promise has no rule of its own: it is all the others, under a tune event.
var (
	ruleRunner    = rule{0, "the run goes as planned"}
	ruleDurable   = rule{1, "a majority has synced a command before its acknowledgment"}
	ruleOneIndex  = rule{1, "each index is given to one command"}
	ruleClient    = rule{1, "a client's commands keep their order"}
	ruleRealTime  = rule{1, "a command due after another's acknowledgment gets a higher index"}
	ruleAnswered  = rule{1, "every command is answered once the faults have ended"}
	ruleNoGaps    = rule{2, "a receiver delivers each index once, in order"}
	ruleIdentical = rule{2, "every receiver delivers what was committed at each index"}
	ruleSameState = rule{2, "an application's state at an index is the same, whether or not it came by a snapshot"}
	ruleInvented  = rule{2, "no refused, repeated or invented command takes an index"}
	ruleInTime    = rule{3, "an owed command is delivered within 2 s"}
	ruleComplete  = rule{3, "every receiver reaches the end of the stream"}
	ruleMinority  = rule{4, "a minority commits nothing"}
)

// findings keeps the earliest evidence against each rule.
type findings struct {
	mu     sync.Mutex // guards broken
	broken map[rule]*finding
}

type finding struct {
	at time.Duration
	Violation
}

func (f *findings) add(r rule, at time.Duration, format string, args ...any) {
	f.addMany(r, at, 1, format, args...)
}

func (f *findings) addMany(r rule, at time.Duration, n uint64, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	found := f.broken[r]
	if found == nil {
		found = &finding{Violation: Violation{Promise: r.promise, Rule: r.text}}
		f.broken[r] = found
	}
	if found.Count == 0 || at < found.at {
		found.at, found.Evidence = at, fmt.Sprintf(format, args...)
	}
	found.Count += n
}

func (f *findings) list() []Violation {
	list := []Violation{}
	for _, found := range f.broken {
		list = append(list, found.Violation)
	}
	slices.SortFunc(list, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Rule, b.Rule))
	})
	return list
}
