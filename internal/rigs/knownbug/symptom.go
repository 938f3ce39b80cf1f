package knownbug

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// symptom holds the lines that a bug's error may have.
type symptom []line

// line is a pattern with one group for each ceiling.
type line struct {
	pattern  *regexp.Regexp
	ceilings []float64
}

// A duration is as Go prints it.
const (
	number   = `[0-9]+(?:\.[0-9]+)?`
	duration = `(?:` + number + `(?:ns|µs|ms|s|m|h))+`
)

var placeholder = regexp.MustCompile(`\*|<=(?:(` + duration + `)|(` + number + `))`)

func parseSymptom(text string) (symptom, error) {
	var s symptom
	for text := range strings.SplitSeq(text, "\n") {
		words := placeholder.Split(text, -1)
		if !strings.ContainsFunc(strings.Join(words, ""), unicode.IsLetter) {
			return nil, fmt.Errorf("the symptom %q names no error", text)
		}
		var ceilings []float64
		pattern := "^" + regexp.QuoteMeta(words[0])
		for i, found := range placeholder.FindAllStringSubmatch(text, -1) {
			switch {
			case found[1] != "":
				pattern, ceilings = pattern+"("+duration+")", append(ceilings, measure(found[1]))
			case found[2] != "":
				pattern, ceilings = pattern+"("+number+")", append(ceilings, measure(found[2]))
			default:
				pattern += ".*?" // It must not take a measure's first digits.
			}
			pattern += regexp.QuoteMeta(words[i+1])
		}
		s = append(s, line{regexp.MustCompile(pattern + "$"), ceilings})
	}
	return s, nil
}

// measure reads a number, or a duration in seconds.
func measure(text string) float64 {
	if d, err := time.ParseDuration(text); err == nil {
		return d.Seconds()
	}
	n, _ := strconv.ParseFloat(text, 64) // The patterns let nothing else through.
	return n
}

func (s symptom) covers(failure string) bool {
	for text := range strings.SplitSeq(failure, "\n") {
		if !slices.ContainsFunc(s, func(l line) bool { return l.covers(text) }) {
			return false
		}
	}
	return true
}

func (l line) covers(text string) bool {
	found := l.pattern.FindStringSubmatch(text)
	return found != nil && slices.EqualFunc(found[1:], l.ceilings, func(got string, ceiling float64) bool { return measure(got) <= ceiling })
}
