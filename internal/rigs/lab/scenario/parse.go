package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/decimal"
	"tidewater.example/tidewater/internal/base/yamlhint"
)

// Read reads and checks the scenario file at path.
func Read(path string) (*Scenario, error) {
	text, err := bounded.ReadFile(path, bounded.Text)
	if err != nil {
		return nil, err
	}
	s, err := parseIn(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks the text of a scenario file, and fills in defaults.
func Parse(text []byte) (*Scenario, error) { return parseIn(text, ".") }

// parseIn is Parse for a file in a folder.
func parseIn(text []byte, dir string) (*Scenario, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document, extra yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, yamlhint.Explain(err, text)
	}
	if err := decoder.Decode(&extra); !errors.Is(err, io.EOF) && (err != nil || extra.Content[0].Tag != "!!null") {
		return nil, errors.Join(errors.New("the file goes on after the scenario; it may hold only one"), err)
	}
	s := new(Scenario)
	if err := inspect(document.Content[0], reflect.TypeOf(s), "the file"); err != nil {
		return nil, err
	}
	if err := document.Decode(s); err != nil {
		return nil, err
	}
	if err := s.Load.sampleCommands(dir); err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	if err := s.validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// UnmarshalYAML keeps the file's order, by which clients are dealt.
func (rs *Regions) UnmarshalYAML(n *yaml.Node) error {
	return decodeInOrder(n, func(name string, r Region) {
		r.Name = name
		*rs = append(*rs, r)
	})
}

// UnmarshalYAML keeps the file's order, in which targets are printed.
func (ts *Targets) UnmarshalYAML(n *yaml.Node) error {
	return decodeInOrder(n, func(field string, bound float64) { *ts = append(*ts, Target{field, bound}) })
}

func decodeInOrder[T any](n *yaml.Node, add func(string, T)) error {
	var values map[string]T
	if err := n.Decode(&values); err != nil {
		return err
	}
	for pair := range slices.Chunk(n.Content, 2) {
		add(pair[0].Value, values[pair[0].Value])
	}
	return nil
}

// writtenAs gives the shape in the file of the types that decode themselves.
var writtenAs = map[reflect.Type]reflect.Type{
	reflect.TypeFor[Regions](): reflect.TypeFor[map[string]Region](),
	reflect.TypeFor[Targets](): reflect.TypeFor[map[string]float64](),
}

// inspect checks n, the value of the named key, against the type that it will be
// decoded into, so that errors speak of the file's keys and not of Go types.
func inspect(n *yaml.Node, t reflect.Type, key string) error {
	if n.Alias != nil {
		n = n.Alias
	}
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if shape, ok := writtenAs[t]; ok {
		t = shape
	}
	switch {
	case n.Tag == "!!null" && (t.Kind() == reflect.Slice || t.Kind() == reflect.Map):
		return nil
	case n.Tag == "!!null":
		return fmt.Errorf("line %d: %s has no value", n.Line, key)
	case t.Kind() == reflect.Slice:
		if n.Kind != yaml.SequenceNode {
			return fmt.Errorf("line %d: %s must be a list", n.Line, key)
		}
		for _, item := range n.Content {
			if err := inspect(item, t.Elem(), "an entry of "+key); err != nil {
				return err
			}
		}
		return nil
	case t.Kind() == reflect.Struct || t.Kind() == reflect.Map:
		return inspectMapping(n, t, key)
	default:
		return inspectScalar(n, t, key)
	}
}

func inspectMapping(n *yaml.Node, t reflect.Type, key string) error {
	if n.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: %s must be a set of keys and values", n.Line, key)
	}
	var fields map[string]reflect.Type
	if t.Kind() == reflect.Struct {
		fields = keysOf(t)
	}
	if t == reflect.TypeFor[Event]() {
		var head struct{ Do Action }
		_ = n.Decode(&head) // A bad action is reported when its own key is checked.
		if own, ok := actionKeys[head.Do]; ok {
			maps.DeleteFunc(fields, func(k string, _ reflect.Type) bool {
				return !slices.Contains(own, k) && !slices.Contains(timingKeys, k)
			})
			key = "a " + string(head.Do) + " event"
			if err := inspectZeros(n, head.Do); err != nil {
				return fmt.Errorf("line %d: %w", n.Line, err)
			}
		}
	}
	for pair := range slices.Chunk(n.Content, 2) {
		name, value := pair[0].Value, pair[1]
		field, known := fields[name]
		switch {
		case t.Kind() == reflect.Map:
			field = t.Elem()
		case pair[0].Tag == "!!merge" && value.Kind == yaml.MappingNode:
			field = t
		case pair[0].Tag == "!!merge":
			continue // The merged keys were inspected where they were written.
		case !known:
			return fmt.Errorf("line %d: unknown key %q in %s, which takes %s",
				pair[0].Line, name, key, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := inspect(value, field, name); err != nil {
			return err
		}
	}
	return nil
}

// inspectZeros looks at the keys of an event for which an Event cannot tell 0 from
// a key that was left out.
func inspectZeros(n *yaml.Node, do Action) error {
	var given map[string]any
	_ = n.Decode(&given) // Bad values are reported when their own keys are checked.
	if key, ok := neededKeys[do]; ok && given[key] == nil {
		return fmt.Errorf("%s is missing", key)
	}
	for _, key := range []string{"times", "count"} {
		if given[key] == 0 {
			return fmt.Errorf("%s must be at least 1", key)
		}
	}
	return nil
}

func keysOf(t reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	for _, f := range reflect.VisibleFields(t) {
		if name := f.Tag.Get("yaml"); name != "-" && !f.Anonymous {
			fields[name] = f.Type
		}
	}
	return fields
}

// YAML takes a number with leading zeros for octal, and has prefixes for other bases.
var (
	leadingZeros = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)
	otherBase    = regexp.MustCompile(`(?i)^[-+]?0[box]`)
)

// neverThousands has the keys whose values are too small for a point to part thousands.
var neverThousands = map[string]bool{"share": true, "skew": true, "loss_percent": true}

func inspectScalar(n *yaml.Node, t reflect.Type, key string) error {
	if t == reflect.TypeFor[time.Duration]() {
		if d, err := time.ParseDuration(n.Value); err == nil && d == 0 && key == "for" {
			n.SetString("1ns") // It is undone at once, whereas an Event's 0 is never.
		} else if n.Value == "0" {
			n.SetString("0s")
		}
	}
	isNumber := t.Kind() != reflect.String && t != reflect.TypeFor[time.Duration]()
	if n.Kind == yaml.ScalarNode && isNumber {
		n.Tag, n.Style = "", 0 // A number in quotes is still that number.
		n.Value = leadingZeros.ReplaceAllString(n.Value, "$1$2")
	}
	value := reflect.New(t)
	valid := n.Decode(value.Interface()) == nil && (t.Kind() == reflect.String || !otherBase.MatchString(n.Value))
	if err := decimal.CheckPoint(n.Value); err != nil && isNumber && !neverThousands[key] {
		return fmt.Errorf("line %d: %s: %w", n.Line, key, err)
	}
	var number float64
	if v := value.Elem(); v.CanInt() {
		number = float64(v.Int())
		var exact float64
		valid = valid && (n.Decode(&exact) != nil || exact == number) // The decoder would cut 2.5 to 2.
	} else if v.CanFloat() {
		number = v.Float()
	}
	switch {
	case !valid || math.IsNaN(number) || math.IsInf(number, 0):
		return fmt.Errorf("line %d: %s must be %s, not %q", n.Line, key, describe(t), n.Value)
	case number < 0 && key != "seed":
		return fmt.Errorf("line %d: %s must not be negative", n.Line, key)
	}
	return nil
}

// describe says what a scalar of a type looks like.
func describe(t reflect.Type) string {
	switch {
	case t == reflect.TypeFor[time.Duration]():
		return "a time with its unit, such as 800ms or 10s"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Float64:
		return "a number"
	case t.Kind() == reflect.String:
		return "a word"
	default:
		return "a whole number"
	}
}
