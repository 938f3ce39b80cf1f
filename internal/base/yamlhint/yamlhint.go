// Package yamlhint names the causes of YAML syntax errors that come from pasting and typing.
package yamlhint

import (
	"fmt"
	"strings"
)

// Explain adds to a syntax error what a reader may not see in the file.
func Explain(err error, text []byte) error {
	for n, line := range strings.Split(string(text), "\n") {
		switch {
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			return fmt.Errorf("%w (line %d is indented with a tab; use spaces)", err, n+1)
		case strings.Contains(line, "\u00a0"):
			return fmt.Errorf("%w (line %d has a no-break space; use a plain one)", err, n+1)
		case strings.HasPrefix(line, "```"):
			return fmt.Errorf("%w (line %d is a Markdown fence; remove it)", err, n+1)
		}
	}
	return err
}
