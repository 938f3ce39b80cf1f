package scenario

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestNumbersAreDecimal(t *testing.T) {
	type numbers struct {
		Count int     `yaml:"count"`
		Share float64 `yaml:"share"`
	}
	if _, err := Parse([]byte("load: {rate: [{at: 0s, per_s: 2.000}]}")); err == nil || !strings.Contains(err.Error(), "thousands or decimals") {
		t.Errorf("a rate of 2.000 gives %v", err)
	}
	for text, want := range map[string]string{
		"{count: 0100, share: 010}":   "{100 10}",
		"{count: '089', share: 00.5}": "{89 0.5}",
		"{count: 40_000, share: 000}": "{40000 0}",
		"{count: 1e3, share: 1.125}":  "{1000 1.125}",
		"{<<: {count: 010}}":          "{10 0}",
		"{count: 0x10}":               "must be a whole number",
		"{share: 0o10}":               "must be a number",
		"{count: 40.000}":             "thousands or decimals",
	} {
		var document yaml.Node
		if err := yaml.Unmarshal([]byte(text), &document); err != nil {
			t.Fatal(err)
		}
		var got numbers
		err := inspect(document.Content[0], reflect.TypeOf(got), "the file")
		if err == nil {
			err = document.Decode(&got)
		}
		if outcome := fmt.Sprint(got, err); !strings.Contains(outcome, want) {
			t.Errorf("%s gives %s, want %s", text, outcome, want)
		}
	}
}
