package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/yamlhint"
)

// configFile maps flag names to values. One file may serve several commands:
// each takes the flags that it has.
type configFile map[string]setting

// setting has a value for each time that the flag would stand on the command line.
type setting []string

func readConfigFile(r io.Reader) (kong.Resolver, error) {
	text, err := bounded.ReadAll(r, bounded.Text)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	var file configFile
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&file); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("the configuration must be YAML lines of the form \"flag: value\": %w", yamlhint.Explain(err, text))
	}
	var more configFile
	if err := decoder.Decode(&more); len(more) > 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.New("the configuration goes on after a \"---\" line; it must be one YAML document")
	}
	return file, nil
}

// UnmarshalYAML takes a scalar or a list of them, as they are spelled.
func (s *setting) UnmarshalYAML(node *yaml.Node) error {
	items := []string{node.Value}
	if node.Kind != yaml.ScalarNode {
		if err := node.Decode(&items); err != nil {
			return fmt.Errorf("line %d: want a value, or a list of values", node.Line)
		}
	}
	*s = items
	return nil
}

// Validate rejects a key that no command would take, so that none is dropped in silence.
func (f configFile) Validate(app *kong.Application) error {
	unknown := maps.Clone(f)
	err := kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && !flag.Tag.Has("noconfig") {
			delete(unknown, flag.Name)
		}
		return next(nil)
	})
	if len(unknown) > 0 {
		return fmt.Errorf("the configuration has keys that name no flag, or one that is only for the command line: %q", slices.Sorted(maps.Keys(unknown)))
	}
	return err
}

// Resolve returns the file's value for a flag, unless the environment has one.
// A flag tagged noconfig has the name of a node's setting, and another meaning.
func (f configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	values, given := f[flag.Name]
	joined := strings.Join(values, ",")
	switch {
	case !given || inEnvironment(flag) || flag.Tag.Has("noconfig"):
		return nil, nil
	case flag.Target.Kind() != reflect.Slice && len(values) > 1:
		return nil, fmt.Errorf("it takes one value here, and the configuration has a list of %d", len(values))
	case flag.IsSlice() && flag.Tag.Sep == -1:
		return values.apart()
	case joined == "":
		return nil, nil
	}
	return joined, nil
}

// apart returns the values for a flag in which a comma parts nothing. A key without a value is an empty list.
func (s setting) apart() ([]any, error) {
	if len(s) == 0 { // Without the flag, all keys would be read or allowed.
		return nil, errors.New("the configuration has an empty list: give a value, or leave the line out")
	}
	values := make([]any, len(s))
	for i, value := range s {
		values[i] = value
	}
	return values, nil
}

func inEnvironment(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
}

// source is where a flag's value came from. Each overrides those before it.
type source int

const (
	notGiven source = iota
	fromFile
	fromEnvironment
	fromCommandLine
)

func sourceOf(line *kong.Context, name string) source {
	named := func(flag *kong.Flag) bool { return flag != nil && flag.Name == name }
	switch i := slices.IndexFunc(line.Path, func(p *kong.Path) bool { return named(p.Flag) }); {
	case i >= 0 && line.Path[i].Resolved:
		return fromFile
	case i >= 0:
		return fromCommandLine
	case slices.ContainsFunc(line.Flags(), func(flag *kong.Flag) bool { return named(flag) && inEnvironment(flag) }):
		return fromEnvironment
	}
	return notGiven
}
