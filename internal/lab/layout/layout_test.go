// Package layout checks the dependency rules of docs/reference/packages.md. It has only tests.
package layout

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modulePrefix = "voltra.dev/voltra/"
	moduleRoot   = "../../.."
)

var (
	labPackages = regexp.MustCompile(`^(cmd/voltra-lab|internal/lab)(/|$)`)
	// ioFreePackages run unchanged in the simulator.
	ioFreePackages = regexp.MustCompile(`^internal/(replica|fastpath|reads|catchup|networktime|recovery|gateway|admission|attestation|certifier|batchcert|batcher|payerchain|receipt|checkpoint|agreement|finality|snow|broadcast|ledger|governance|membership|lane|accounting|failover|egress|peerbudget|peerhealth|retrybudget|protocol|params|wire)$`)
	// computationPackages are the other packages of the module that ioFreePackages may import.
	computationPackages = regexp.MustCompile(`^(payment|internal/(genesis|edverify|hashindex|merkle|sha256batch))$`)
	ioImports           = regexp.MustCompile(`^(os|net|syscall|log|io/fs|io/ioutil|context|crypto/rand)(/|$)`)
	// impureFunctions read the clock, a file or the global random source.
	impureFunctions = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|genesis\.Load|` +
		`rand\.(N|Perm|Shuffle|(Int|Uint|Float|ExpFloat|NormFloat)\w*))$`)
)

// findViolations returns the rules that source breaks. filePath is relative to the root of the module.
func findViolations(t *testing.T, filePath string, source []byte) (violations []string) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, filePath, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	directory := path.Dir(filePath)
	isIOFree := ioFreePackages.MatchString(directory)
	ast.Inspect(file, func(node ast.Node) bool {
		addViolation := func(text string) {
			violations = append(violations, fmt.Sprintf("%s: %s", fileSet.Position(node.Pos()), text))
		}
		switch node := node.(type) {
		case *ast.ImportSpec:
			imported, isInModule := strings.CutPrefix(strings.Trim(node.Path.Value, `"`), modulePrefix)
			isHostPackage := isInModule && !ioFreePackages.MatchString(imported) && !computationPackages.MatchString(imported)
			if isInModule && labPackages.MatchString(imported) && !labPackages.MatchString(directory) {
				addViolation("a package outside the lab imports " + imported)
			} else if isIOFree && (isHostPackage || ioImports.MatchString(imported)) {
				addViolation("an I/O-free package imports " + imported)
			}
		case *ast.SelectorExpr:
			if name := fmt.Sprintf("%v.%s", node.X, node.Sel.Name); isIOFree && impureFunctions.MatchString(name) {
				addViolation("an I/O-free package uses " + name)
			}
		case *ast.GoStmt:
			if isIOFree {
				addViolation("an I/O-free package starts a goroutine")
			}
		}
		return true
	})
	return violations
}

// visitSources passes each Go file of the module, except tests, to visit.
func visitSources(t *testing.T, visit func(filePath string, source []byte)) {
	module := os.DirFS(moduleRoot)
	for _, root := range []string{"client", "cmd", "geography", "internal", "payment"} {
		require.NoError(t, fs.WalkDir(module, root, func(filePath string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(module, filePath)
			require.NoError(t, err)
			visit(filePath, source)
			return nil
		}))
	}
}

func TestPackagesFollowDependencyRules(t *testing.T) {
	visitSources(t, func(filePath string, source []byte) {
		for _, violation := range findViolations(t, filePath, source) {
			t.Error(violation)
		}
	})
}

func TestEachViolationIsDetected(t *testing.T) {
	for _, test := range []struct{ directory, declaration string }{
		{"cmd/voltra", `import "voltra.dev/voltra/internal/lab/adversary"`},
		{"internal/snow", `import "os"`},
		{"internal/snow", `import "net/http"`},
		{"internal/snow", `import "voltra.dev/voltra/internal/storage"`},
		{"internal/snow", `var start = time.Now()`},
		{"internal/snow", `var index = rand.IntN(2)`},
		{"internal/snow", `func init() { go println() }`},
	} {
		require.Len(t, findViolations(t, test.directory+"/file.go", []byte("package p\n"+test.declaration)), 1, "%+v", test)
	}
}
