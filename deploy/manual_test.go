package deploy_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// guidePages have the operator's recipes. The first has the nodes' configuration.
var guidePages = []string{"install.md", "operations.md", "backup.md", "upgrade.md", "security.md"}

// readGuide returns those pages as one text.
func readGuide(t *testing.T) string {
	var guide strings.Builder
	for _, page := range guidePages {
		text, err := os.ReadFile("../docs/" + page)
		if err != nil {
			t.Fatal(err)
		}
		guide.Write(text)
	}
	return guide.String()
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, l := range brokenLinks(t, "..") {
		t.Errorf("%s links to %s#%s, which does not exist", l.page, l.file, l.anchor)
	}
}

type link struct{ page, file, anchor string }

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// brokenLinks returns the links in a folder's Markdown pages that lead to no file, or to no heading.
func brokenLinks(t *testing.T, dir string) (broken []link) {
	root := os.DirFS(dir)
	pages := readPages(t, root)
	for page, text := range pages {
		for _, match := range localLink.FindAllStringSubmatch(text, -1) {
			l := link{page: page, file: page, anchor: match[2]}
			if match[1] != "" {
				l.file = path.Join(path.Dir(page), match[1])
			}
			_, err := fs.Stat(root, l.file)
			if err != nil || (l.anchor != "" && !slices.Contains(anchors(pages[l.file]), l.anchor)) {
				broken = append(broken, l)
			}
		}
	}
	return broken
}

// readPages returns the Markdown pages by path, without their blocks of code.
func readPages(t *testing.T, root fs.FS) map[string]string {
	pages := map[string]string{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		pages[name] = codeBlock.ReplaceAllString(string(text), "")
		return err
	})
	if err != nil || len(pages) == 0 {
		t.Fatalf("found %d pages: %v", len(pages), err)
	}
	return pages
}

// anchors returns those of a page's headings, as GitHub makes them.
func anchors(page string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}
