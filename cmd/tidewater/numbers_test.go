package main

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestEveryWholeNumberInAFlagIsDecimal(t *testing.T) {
	parser, checked := newParser(t.Context(), new(commandLine)), 0
	err := kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		value, ok := node.(*kong.Value)
		if !ok {
			return next(nil)
		}
		kind := value.Target.Type()
		if kind.Kind() == reflect.Pointer {
			kind = kind.Elem()
		}
		if target := reflect.New(kind).Elem(); (target.CanInt() || target.CanUint()) && kind.PkgPath() == "" {
			target = reflect.New(value.Target.Type()).Elem()
			for text, want := range map[string]string{"000100": "100", "089": "89", "1_000": "1000", "0x10": "", "0b1": "", "1.000": ""} {
				got := ""
				if value.Parse(kong.Scan(text), target) == nil {
					got = fmt.Sprint(reflect.Indirect(target))
				}
				equal(t, fmt.Sprintf("--%s %s", value.Name, text), got, want)
			}
			checked++
		}
		return next(nil)
	})
	if err != nil || checked < 10 {
		t.Errorf("checked %d flags: %v", checked, err)
	}
}

func TestARetentionThatCannotBeMeantIsRefused(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const base = "credentials: c.pem\ndata-dir: d\ncores: a:1\n"
	for setting, cause := range map[string]string{
		"retain-age: 6m":       "could be meant as months",
		"retain-age: 6 months": "could be meant as months",
		"retain-age: 3ms":      "could be meant as months",
		"retain-age: 1s":       "delivery may take 2s",
		"retain-age: 30":       "not a duration",
		"retain-age: 1.000d":   "thousands or decimals",
		"retain-size: 2.000GB": "thousands or decimals",
		"retain-size: 2,000GB": "not a size",
		"retain-size: 500":     "only 500 bytes",
	} {
		_, err := parseCore(t, base+setting)
		contains(t, "the error for "+setting, fmt.Sprint(err), cause)
	}
	for settings, want := range map[string]retentionFlags{
		"retain-age: 010d\nretain-size: 010GB":    {RetainAge: age(240 * time.Hour), RetainSize: 10e9},
		"retain-age: 1h30m\nretain-size: 0.125TB": {RetainAge: age(90 * time.Minute), RetainSize: 125e9},
		"retain-age: 360s\nretain-size: 1.25TB":   {RetainAge: age(6 * time.Minute), RetainSize: 1250e9},
		"retain-age: 0\nretain-size: 0":           {},
	} {
		c := must(parseCore(t, base+settings))(t)
		equal(t, settings, c.retentionFlags, want)
		equal(t, "what dev passes on of "+settings, must(parseCore(t, base, c.arguments()...))(t).retentionFlags, want)
	}
}
