package tidewater_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	module   = "tidewater.example/tidewater"
	internal = module + "/internal/"
)

var (
	// layers are the folders of internal/, from the bottom up. "." is the module's public packages.
	layers = []string{
		"base", "stream", "history", "consensus", "gossip", "network", "storage", "node", "client", "fleet", "admin",
		"server", ".", "apps", "rigs",
	}
	// purePackages hold the protocols and their policies.
	purePackages = []string{
		"base/assert", "base/codec", "base/estimate", "base/flow", "stream", "history", "consensus", "gossip", "client/route",
	}
	// testBeds may inject faults and force settings. Nothing else may reach them.
	testBeds = []string{"rigs/forced", "rigs/lab", "rigs/sim", "base/vfs/faultfs"}
)

func within(path string, packages []string) bool {
	return slices.ContainsFunc(packages, func(p string) bool { return strings.HasPrefix(path+"/", p+"/") })
}

// eachFile visits the product's source files but those of the program, which
// also holds the lab's commands. dir is relative to internal/.
func eachFile(t *testing.T, visit func(name, dir string, file *ast.File, imports []string)) {
	t.Helper()
	err := filepath.WalkDir(".", func(name string, _ fs.DirEntry, err error) error {
		product := !strings.Contains(name, "/") || strings.HasPrefix(name, "internal/")
		if err != nil || !product || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			return err
		}
		var imports []string
		for _, spec := range file.Imports {
			path, _ := strconv.Unquote(spec.Path.Value)
			imports = append(imports, path)
		}
		visit(name, strings.TrimPrefix(filepath.Dir(name), "internal/"), file, imports)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderImportsOnlyTheLayersBelowIt(t *testing.T) {
	eachFile(t, func(name, dir string, _ *ast.File, imports []string) {
		if strings.HasSuffix(dir, "test") { // a helper of tests, as net/http/httptest is
			return
		}
		folder, _, _ := strings.Cut(dir, "/")
		layer := slices.Index(layers, folder)
		if layer < 0 {
			t.Errorf("%s is in no layer", name)
			return
		}
		for _, path := range imports {
			if slices.Index(layers, layerOf(path)) > layer {
				t.Errorf("%s imports %s, which is in a higher layer", name, path)
			}
		}
	})
}

// layerOf returns "" for the generated API and for other modules, which any layer may import.
func layerOf(path string) string {
	if own, ok := strings.CutPrefix(path, internal); ok {
		folder, _, _ := strings.Cut(own, "/")
		return folder
	}
	if within(path, []string{module}) && !within(path, []string{module + "/api"}) {
		return "."
	}
	return ""
}

func TestProductCannotReachTheTestBeds(t *testing.T) {
	eachFile(t, func(name, dir string, _ *ast.File, imports []string) {
		for _, path := range imports {
			if own, ok := strings.CutPrefix(path, internal); ok && within(own, testBeds) && !within(dir, testBeds) {
				t.Errorf("%s imports %s", name, path)
			}
		}
	})
}

func TestProtocolsArePure(t *testing.T) {
	impure := []string{"context", "crypto/rand", "io/fs", "log", "net", "os", "sync", "syscall"}
	clockOrChance := []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker",
		"rand.N", "rand.IntN", "rand.Int64N", "rand.Uint32", "rand.Uint64", "rand.Float64", "rand.Perm", "rand.Shuffle",
	}
	eachFile(t, func(name, dir string, file *ast.File, imports []string) {
		if !within(dir, purePackages) {
			return
		}
		for _, path := range imports {
			if own, ok := strings.CutPrefix(path, internal); ok && !within(own, purePackages) || within(path, impure) {
				t.Errorf("%s imports %s", name, path)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && slices.Contains(clockOrChance, pkg.Name+"."+node.Sel.Name) {
					t.Errorf("%s calls %s.%s", name, pkg.Name, node.Sel.Name)
				}
			}
		}
	})
}
