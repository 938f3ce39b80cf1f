// Package decimal reads numbers as people type them. Go's parsers of flags and of YAML take a leading zero for octal.
package decimal

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

var (
	whole     = regexp.MustCompile(`^[-+]?[0-9]+(_[0-9]+)*$`)
	thousands = regexp.MustCompile(`^\s*\+?[1-9][0-9]{0,2}\.[0-9]{3}($|[^0-9])`)
)

// Set gives an integer of any kind the value of a text such as 100, 000100 or 40_000.
func Set(target reflect.Value, text string) error {
	digits := strings.TrimSpace(text)
	if !whole.MatchString(digits) {
		return fmt.Errorf("%q is not a whole number in decimal digits", text)
	}
	digits = strings.TrimPrefix(strings.ReplaceAll(digits, "_", ""), "+")
	var err error
	if bits := target.Type().Bits(); target.CanInt() {
		var n int64
		n, err = strconv.ParseInt(digits, 10, bits)
		target.SetInt(n)
	} else {
		var n uint64
		n, err = strconv.ParseUint(digits, 10, bits)
		target.SetUint(n)
	}
	if err != nil {
		return fmt.Errorf("%q is out of range", text)
	}
	return nil
}

// CheckPoint refuses a quantity such as 2.000GB, which half the world writes for two thousand.
func CheckPoint(text string) error {
	if thousands.MatchString(text) {
		return fmt.Errorf("in %q the point may part thousands or decimals; write the number without one", text)
	}
	return nil
}

// Flags has a parser read every integer with Set.
func Flags() kong.Option {
	decode := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("number")
		if err != nil {
			return err
		}
		return Set(target, fmt.Sprint(token.Value))
	})
	return kong.OptionFunc(func(k *kong.Kong) error {
		for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
			if err := kong.KindMapper(kind, decode).Apply(k); err != nil {
				return err
			}
		}
		return nil
	})
}
