package tidewater_test

import (
	"go/ast"
	"go/token"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheTuningPageListsThePoliciesConstants(t *testing.T) {
	page, err := os.ReadFile("docs/tuning.md")
	if err != nil {
		t.Fatal(err)
	}
	declared := map[string][]string{}
	eachFile(t, func(name, dir string, file *ast.File, _ []string) {
		for node := range ast.Preorder(file) {
			// That file has the interface between a client and its policy.
			if d, ok := node.(*ast.GenDecl); ok && d.Tok == token.CONST && name != "internal/tune/route/plan.go" {
				for _, spec := range d.Specs {
					for _, constant := range spec.(*ast.ValueSpec).Names {
						declared[dir] = append(declared[dir], constant.Name)
					}
				}
			}
		}
	})
	for dir, heading := range map[string]string{"tune/agree": "agreement", "tune/route": "clients"} {
		_, table, _ := strings.Cut(string(page), "### Of "+heading)
		table, _, _ = strings.Cut(table, "\n#")
		for _, constant := range declared[dir] {
			if !strings.Contains(table, "`"+constant+"`") {
				t.Errorf("%s has %s, and the page does not", dir, constant)
			}
		}
		for _, listed := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(table, -1) {
			if !slices.Contains(declared[dir], listed[1]) {
				t.Errorf("the page has %s, and %s does not", listed[1], dir)
			}
		}
	}
}
