package main

// Settings and names are taken in the spellings that other programs, and editors, have taught people.

import (
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// switchMapper reads a flag that is on or off. The parser's own lacks those two words.
type switchMapper struct{}

func (switchMapper) IsBool() bool { return true }

func (switchMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	word := "true"
	if ctx.Scan.Peek().Type == kong.FlagValueToken {
		word = fmt.Sprint(ctx.Scan.Pop().Value)
	}
	switch strings.ToLower(word) {
	case "true", "yes", "on", "1":
		target.SetBool(true)
	case "false", "no", "off", "0":
		target.SetBool(false)
	default:
		return fmt.Errorf("%q is not true, yes, on, false, no or off", word)
	}
	return nil
}

// onlyUTF8 guards the parser's own mapper of strings, or of those with a type. That puts U+FFFD in place of what is not UTF-8,
// and so names another key or file.
func onlyUTF8(typeName string) kong.MapperFunc {
	parsers := kong.NewRegistry().RegisterDefaults()
	own := parsers.ForNamedType(typeName, reflect.TypeFor[string]())
	guarded := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, ok := ctx.Scan.Peek().Value.(string); ok && !utf8.ValidString(text) {
			return fmt.Errorf("%.60q is not UTF-8", text)
		}
		return own.Decode(ctx, target)
	})
	parsers.RegisterName(typeName, guarded) // own looks there for the mapper of a list's items.
	return guarded
}

// logLevel also takes "warning".
type logLevel slog.Level

func (l *logLevel) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "warning") {
		text = []byte("warn")
	}
	return (*slog.Level)(l).UnmarshalText(text)
}

// anyCase is a word of an enum.
type anyCase string

func (w *anyCase) UnmarshalText(text []byte) error {
	*w = anyCase(strings.ToLower(string(text)))
	return nil
}

// nameList may come from a file that was saved on Windows, as by $(cat depots.txt).
type nameList []string

// AfterApply is called by the parser. A list of blank lines stays as it is, and is refused: no names may mean all.
func (l *nameList) AfterApply() error {
	var names []string
	for _, name := range *l {
		if name != "\r" {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(name, "\ufeff"), "\r"))
		}
	}
	if len(names) > 0 {
		*l = names
	}
	return nil
}
