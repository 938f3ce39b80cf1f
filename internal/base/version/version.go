// Package version says which version of Tidewater a program was built with.
package version

import (
	"runtime/debug"
	"sync"
)

// String returns what the go command recorded: a tag, or else a pseudo-version with
// the commit's time and hash, or "(devel)" for a build from outside a git clone.
// In an application that embeds a receiver it is the version of this module.
var String = sync.OnceValue(func() string {
	info, _ := debug.ReadBuildInfo()
	return of(info)
})

func of(info *debug.BuildInfo) string {
	const module = "tidewater.example/tidewater"
	if info != nil {
		for _, m := range append(info.Deps, &info.Main) {
			if m.Path != module {
				continue
			}
			if m.Replace != nil {
				m = m.Replace
			}
			if m.Version != "" {
				return m.Version
			}
		}
	}
	return "(devel)"
}
