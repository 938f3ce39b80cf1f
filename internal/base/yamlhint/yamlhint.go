// Package yamlhint names the causes of YAML syntax errors that come from pasting and typing.
package yamlhint

import (
	"fmt"
	"regexp"
	"strings"
)

// bareIPv6 finds a value that begins with an address in brackets, which YAML takes for a list.
var bareIPv6 = regexp.MustCompile(`^[^#"']*[-:,\[] *\[[[:xdigit:]]*:[^\]]*\]:\d`)

// Explain adds to a syntax error what a reader may not see in the file.
func Explain(err error, text []byte) error {
	for n, line := range strings.Split(string(text), "\n") {
		switch {
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			return fmt.Errorf("%w (line %d is indented with a tab; use spaces)", err, n+1)
		case strings.Contains(line, "\u00a0"):
			return fmt.Errorf("%w (line %d has a no-break space; use a plain one)", err, n+1)
		case bareIPv6.MatchString(line):
			return fmt.Errorf(`%w (line %d has an IPv6 address; put it in quotes, as in "[::]:7400")`, err, n+1)
		case strings.HasPrefix(line, "```"):
			return fmt.Errorf("%w (line %d is a Markdown fence; remove it)", err, n+1)
		}
	}
	return err
}
