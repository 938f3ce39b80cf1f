// Package pages holds the operators' web pages. They have no build step, and load nothing from elsewhere.
package pages

import (
	"embed"
	"net/http"
	"path"
)

//go:embed files
var files embed.FS

// Page serves one page at the root of a folder, with the files that it needs.
type Page string

// The pages. A node serves its own, and "tidewater page" the fleet's.
const (
	Node  Page = "node"
	Fleet Page = "fleet"
)

// Patterns returns the paths that the page is served at, as patterns of http.ServeMux.
func (p Page) Patterns() []string {
	patterns := []string{"/{$}", "/" + string(p) + ".js", "/common.js", "/style.css"}
	if p == Fleet {
		patterns = append(patterns, "/charts.js", "/late.js", "/tree.js")
	}
	return patterns
}

func (p Page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, file := path.Split(r.URL.Path)
	if file == "" {
		file = string(p) + ".html"
	}
	w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	http.ServeFileFS(w, r, files, "files/"+file)
}
